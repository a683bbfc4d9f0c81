//! Takes up edits to the secrets file, and keys that an edge has traded for. A failure leaves the last good keys in force.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use larkspur_credentials::{Credentials, ServerId};
use larkspur_runtime::{Machine, Protocol};
use larkspur_types::STALENESS_BOUND;
use tokio::sync::{mpsc, watch};
use tokio::time::sleep;

use crate::files::FileWatch;
use crate::node_keys::{KeyFiles, TradedKeys};
use crate::{KeysInForce, LivePublishers, NodeKeys, ReplyName};

const INTERVAL: Duration = Duration::from_millis(500);
const BUSY: &str = "the protocol thread is busy";

pub(crate) struct Reloader {
    pub files: KeyFiles,
    pub name: ReplyName,
    pub watch: FileWatch,
    pub trades: mpsc::Receiver<TradedKeys>,
    pub keys: watch::Sender<KeysInForce>,
    pub publishers: LivePublishers,
    /// Why the file is not in force.
    pub error: watch::Sender<Option<String>>,
}

impl Reloader {
    pub async fn run<M: Machine>(mut self, protocol: Protocol<M>) {
        let mut unsaved = None;
        loop {
            tokio::select! {
                Some(traded) = self.trades.recv() => unsaved = Some(traded),
                () = sleep(INTERVAL) => {}
            }
            // If the protocol thread is busy, the next turn tries again.
            _ = self.drop_former(&protocol).await;
            let has_new_file = self.watch.settled_change().await;
            if has_new_file {
                unsaved = None;
            } else if unsaved.is_none() && self.error.borrow().is_none() {
                continue;
            }
            let outcome = match self.save(&mut unsaved).await {
                Ok(()) => self.reload(&protocol).await,
                failed => failed,
            };
            // A trade that came meanwhile was for the former file. If this one needs it too, the edge trades again.
            while has_new_file && self.trades.try_recv().is_ok() {}
            let error = outcome.err().map(|error| format!("{error:#}"));
            let last_error = self.error.send_replace(error.clone());
            match &error {
                None => tracing::info!("reloaded the secrets"),
                Some(text) if error != last_error => tracing::error!(error = text, "keeping the old secrets"),
                Some(_) => {}
            }
        }
    }

    /// Keys count only once they are on disk, since the intakes then take it that this edge has them for good.
    async fn save(&self, unsaved: &mut Option<TradedKeys>) -> Result<()> {
        if let Some((traded, folder)) = unsaved.clone().zip(self.files.trades.clone()) {
            let saving = tokio::task::spawn_blocking(move || traded.save(&folder));
            saving.await?.context("cannot keep the keys that follow from the next intake key")?;
            *unsaved = None;
        }
        Ok(())
    }

    /// All that can change is which edge this is, and from which intake keys its own follow.
    async fn reload<M: Machine>(&self, protocol: &Protocol<M>) -> Result<()> {
        let (path, old) = (&self.files.secrets, self.keys.borrow().node.clone());
        let mut new = self.files.load()?;
        ensure!(
            new.fingerprint_key == old.fingerprint_key,
            "the fingerprint key in {} is not the one that this node started with",
            path.display()
        );
        let [before, after] = [&old, &new].map(|keys| keys.credentials.intakes_public_key());
        ensure!(
            before == after || new.credentials.server().is_some(),
            "{} follows from another intake key than this node started with, which takes a restart",
            path.display()
        );
        // A server that a rekey has missed has no key in common with its new file, and no working key to lose.
        let next = old.edge.as_ref().and_then(|edge| edge.secrets.next).map(|it| it.intakes_public_key.0);
        if after.accepted().all(|key| key != before.0 && Some(key) != next) {
            ensure!(
                is_unconfirmed(protocol).await?,
                "{} follows from another intake key than the one under which this server is confirmed",
                path.display()
            );
        }
        new.succeed(old.lasting_name());
        self.put_in_force(new, protocol).await?;
        self.drop_former(protocol).await
    }

    /// An edge drops a former intake key once the table has revoked it, and a former name that is not drained.
    async fn drop_former<M: Machine>(&self, protocol: &Protocol<M>) -> Result<()> {
        let (mut node, table) = (self.keys.borrow().node.clone(), self.publishers.current().clone());
        let Credentials::Server(keys) = &mut node.credentials else { return Ok(()) };
        if keys.former_key_name().is_some_and(|name| table.revoked_edges().contains(ServerId::named(&name))) {
            (keys.key, keys.intakes.1) = (keys.key.clone().also_accepting(None), None);
            tracing::info!("the former intake key is no longer accepted");
        } else if keys.former_name.is_none()
            || is_unconfirmed(protocol).await?
            || keys
                .former_name
                .take_if(|name| !self.publishers.current().drains.servers.contains(name))
                .is_none()
        {
            return Ok(());
        }
        self.put_in_force(node, protocol).await
    }

    async fn put_in_force<M: Machine>(&self, new: NodeKeys, protocol: &Protocol<M>) -> Result<()> {
        if let Some(keys) = new.credentials.server().cloned() {
            protocol.call(move |machine, _| machine.set_edge_keys(keys)).await.context(BUSY)?;
        }
        new.enrolled_as().inspect(|name| self.name.set(name));
        self.keys.send_modify(|keys| {
            keys.is_revoked &= new.enrolled_as() == keys.node.enrolled_as();
            keys.node = new;
        });
        Ok(())
    }
}

async fn is_unconfirmed<M: Machine>(protocol: &Protocol<M>) -> Result<bool> {
    let age_ms = protocol.call(|machine, now| machine.brief_report(now).node().confirmation_age_ms);
    Ok(age_ms.await.context(BUSY)?.is_none_or(|ms| Duration::from_millis(ms) > STALENESS_BOUND))
}

#[cfg(test)]
mod tests {
    use larkspur_runtime::{CoreReport, Seams, SocketOutbox};
    use larkspur_types::Time;

    use super::*;
    use crate::{Admin, BoundNode, IntakeEntry, NodeConfig, RoleSettings, Secrets};

    #[derive(Debug, Default, serde::Serialize, serde::Deserialize)]
    struct Idle {}

    impl RoleSettings for Idle {
        const SECTION: &'static str = "edge";

        fn resolve(&mut self, _: &std::path::Path) -> Result<()> {
            Ok(())
        }
    }

    impl Machine for Idle {
        type Command = ();

        fn handle_message(&mut self, _: Time, _: Time, _: &[u8], _: &mut SocketOutbox) {}

        fn handle_command(&mut self, _: Time, (): (), _: &mut SocketOutbox) {}

        fn poll(&mut self, _: Time, _: &mut SocketOutbox) -> Time {
            Time::NEVER
        }

        fn report(&self, _: Time) -> CoreReport {
            let status = serde_json::json!({
                "role": "leaf", "confirmation_age_ms": 0, "catching_up": false, "parents": [], "table_version": 1,
                "subscribers": 0, "state_bytes": 0, "largest_digest_bytes": 0,
                "counters": larkspur_protocol::Counters::default(),
            });
            CoreReport::Edge(serde_json::from_value(status).unwrap())
        }
    }

    #[tokio::test]
    async fn a_trade_that_comes_while_a_new_file_is_taken_up_is_dropped() {
        let (folder, secrets) = (tempfile::tempdir().unwrap(), Secrets::generate());
        let ip = std::net::Ipv4Addr::from(0x7f80_0000 | std::process::id());
        let config = NodeConfig {
            admin: (ip, 11_001).into(),
            secrets: folder.path().join("secrets.toml"),
            ..NodeConfig::new(
                (ip, 11_000).into(),
                "lima",
                vec![IntakeEntry::new("oslo", (ip, 11_002))],
                Idle {},
            )
        };
        // Before the file is written, so that it counts as new.
        let watch = FileWatch::new(&config.secrets);
        secrets.enrol("lima-1").unwrap().write(&config.secrets).unwrap();
        let mut node = BoundNode::start(&config, Seams::default()).unwrap();
        let (files, (traded, trades)) = (KeyFiles::of(&config), mpsc::channel(2));
        let trade = |name: &str| {
            let mut keys = files.load().unwrap().edge.unwrap();
            keys.secrets.name = name.into();
            traded.try_send(keys).unwrap();
        };
        let is_saved = |name: &str| folder.path().join(format!("{name}.traded.toml")).exists();
        trade("before");
        trade("meanwhile");
        let (error, mut reloads) = watch::channel(None);
        let (name, publishers, keys) =
            (node.name.clone(), node.publishers.clone(), watch::Sender::new(node.keys.borrow().clone()));
        let reloader = Reloader { files: files.clone(), name, watch, trades, keys, publishers, error };
        tokio::spawn(reloader.run(node.run(Idle {}, Admin::default()).unwrap()));
        reloads.changed().await.unwrap();
        trade("after");
        while !is_saved("after") {
            reloads.changed().await.unwrap();
        }
        assert_eq!([is_saved("before"), is_saved("meanwhile")], [false; 2]);
    }
}
