//! Ends the drains of autoscaled servers that have gone without being retired, since nobody else would.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use larkspur_history::agreed_ms;
use larkspur_protocol::{IDS_IN_A_MESSAGE, ServerId, ServerName};
use larkspur_publishers::{Author, ChangeRequest, Credential, Operation};
use larkspur_runtime::Protocol;
use larkspur_service::random_u64;
use larkspur_types::{Drain, DrainKind, autoscaler_of};

use crate::desk::OperatorDesk;
use crate::machine::IntakeMachine;

/// A server must be gone at two looks in a row, so that one which only restarts stays drained.
pub async fn end_for_the_gone(
    desk: Arc<OperatorDesk>,
    protocol: Protocol<IntakeMachine>,
    origin_lease: Duration,
) {
    let mut gone_before = BTreeSet::new();
    loop {
        tokio::time::sleep(origin_lease / 2).await;
        let gone = find_gone(&desk, &protocol).await.unwrap_or_default();
        let undrain = |name: &String| Drain { kind: DrainKind::Server, name: name.clone(), draining: false };
        let operations = Vec::from_iter(gone.intersection(&gone_before).map(undrain).map(Operation::Drain));
        gone_before = gone;
        if !operations.is_empty() {
            let credential = Credential::Local(desk.city.clone());
            let author = Some(Author { credential, from: None, at_ms: agreed_ms() });
            let request = ChangeRequest { number: random_u64(), author, operations, is_remembered: false };
            if let Err(error) = desk.editor.make(request.into(), desk.editor.clock.now()).await {
                tracing::warn!(%error, "cannot end the drains of servers that have gone, and will try again");
            }
        }
    }
}

/// `None` if this intake cannot tell.
async fn find_gone(desk: &OperatorDesk, protocol: &Protocol<IntakeMachine>) -> Option<BTreeSet<String>> {
    let table = desk.editor.table();
    let drained =
        Vec::from_iter(table.drains.servers.iter().filter(|it| autoscaler_of(it).is_some()).cloned());
    let mut gone = BTreeSet::new();
    for mut names in drained.chunks(IDS_IN_A_MESSAGE).map(Vec::from) {
        let some = protocol.call(move |machine, now| {
            let traces =
                |name: &str| machine.core().traces_of(now, ServerName::Enrolled(ServerId::named(name)));
            names.retain(|name| traces(name).is_none_or(|it| it.is_gone));
            machine.core().hears_all_servers(now).then_some(names)
        });
        gone.extend(some.await??);
    }
    Some(gone)
}
