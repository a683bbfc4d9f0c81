//! If every intake has rebooted, only a server can show that their disks are old copies. So tokens wait until half of
//! the servers that the disks list have been heard, and have had time to show a later table. Only a server that remembers
//! a table from before the reboot counts.

use larkspur_base::timing::{SERVER_SILENT_AFTER, SERVERS_HEARD_WITHIN};
use larkspur_types::Time;
use larkspur_wire::LeaseholderId;

use super::Intake;
use super::server_wait::ServerWait;

impl Intake {
    pub(super) fn review_server_wait(&mut self, now: Time) {
        let (wait, replication) = (&mut self.server_wait, &mut self.replication);
        if replication.has_heard_servers {
            return;
        }
        let (quorum, is_recovered) = (replication.quorum(), replication.is_recovered());
        if is_recovered {
            wait.began = wait.began.min(now);
            let (fleet, revoked) = (&self.fleet, &self.node.cx.revoked);
            let hears_half = |listed: &Vec<LeaseholderId>| {
                let awaited =
                    listed.iter().filter(|it| !revoked.contains(&it.0) && !fleet.retirements.contains(it.0));
                2 * awaited.clone().filter(|&&it| fleet.hears_memory_of(now, it)).count() >= awaited.count()
            };
            if wait.is_waived || wait.listed.as_ref().is_some_and(hears_half) {
                wait.heard = wait.heard.min(now);
            }
        }
        replication.has_heard_servers = quorum.in_touch(now).any(|peer| peer.has_heard_servers)
            || match is_recovered {
                true => !self.table.has_content() || now - wait.heard >= SERVERS_HEARD_WITHIN,
                false => quorum.proof().is_some(),
            };
    }

    /// The table awaits an approval, which stands in for the servers' word.
    pub fn notice_approval_is_due(&mut self) {
        self.replication.has_heard_servers = true;
    }

    /// Whether tokens wait for servers that have yet to be heard. The host must leave its list of servers as it is meanwhile,
    /// or the next process would take those that began blank for ones that ran before the reboot.
    pub fn lacks_servers(&self) -> bool {
        let ServerWait { listed, heard, .. } = &self.server_wait;
        !self.replication.has_heard_servers
            && *heard == Time::NEVER
            && listed.as_ref().is_none_or(|listed| !listed.is_empty())
    }

    /// Whether that has lasted for longer than after any power cut, and no intake is awaited too.
    pub(super) fn awaits_servers(&self, now: Time) -> bool {
        self.lacks_servers()
            && !self.replication.quorum().is_table_frozen(now)
            && now - self.server_wait.began >= SERVER_SILENT_AFTER
    }
}
