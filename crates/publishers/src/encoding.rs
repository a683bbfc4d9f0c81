//! Changes and snapshots as bytes. Intakes store and sign them, so every later release must read this format.
//!
//! Each has a public [part](crate::parts), which is all that an edge needs, and a secret part for intakes. Both list the
//! same publishers in the same order. Every large part is compressed, except a snapshot's secret one.

use std::borrow::Cow;
use std::sync::Arc;

use anyhow::{Result, ensure};

use crate::former::UnlistedHost;
use crate::items::{
    OriginInterner, PublicField, PublicItem, SecretItem, fill_in, operator_of, public_of, secret_of,
    token_from,
};
use crate::packing::Packing;
use crate::parts::{UNREADABLE, compressed_part, part, read_items};
use crate::snapshot::Snapshot;
use crate::table::in_order;
use crate::{Change, OperatorToken, Publisher, Publishers, TokenHash, legacy};

/// A snapshot gives [`Publishers::resumed_at`] as the version that this request made, since 0.5.0 would refuse a new item.
/// Real requests are random numbers.
const RESUMPTION: u64 = u64::from_be_bytes(*b"resumed!");

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Encoded {
    pub public: Vec<u8>,
    /// Never sent to an edge.
    pub secret: Vec<u8>,
}

impl Change {
    pub fn encode(&self) -> Encoded {
        let updates = self.updates.iter().map(|(id, publisher)| match publisher {
            Some(publisher) => public_of(publisher, None),
            None => PublicItem::Removed(id),
        });
        let secrets = (self.updates.iter().flat_map(|(_, publisher)| publisher).map(|it| secret_of(it)))
            .chain(self.revoked.iter().map(|token| SecretItem::RevokedToken(token.0)))
            .chain(self.former_publishers.iter().map(|it| SecretItem::FormerPublisher(Cow::Borrowed(it))))
            .chain(self.former_hosts.iter().map(|it| SecretItem::FormerHost(Cow::Borrowed(it))))
            .chain(self.descent.map(SecretItem::Descent))
            .chain(self.requests.iter().copied().map(SecretItem::Request))
            .chain(self.file.map(SecretItem::File))
            .chain(self.carryover.iter().map(Cow::Borrowed).map(SecretItem::Carryover))
            .chain(self.is_approval.then_some(SecretItem::Approval))
            .chain(self.rerouted.iter().map(|id| SecretItem::Rerouted(id)))
            .chain(self.former_graces.iter().map(|(id, graces)| SecretItem::FormerGraces(id, graces.into())))
            .chain(self.former_origin_lease_s.map(SecretItem::FormerOriginLeaseS))
            .chain(self.backup_servers.clone().map(SecretItem::BackupServers))
            .chain(self.operators.iter().map(operator_of))
            .chain(self.audit.iter().map(Cow::Borrowed).map(SecretItem::AuditEntry));
        let edges = self.revoked_edges.names().into_iter().map(PublicItem::RevokedEdge);
        let drains = self.drains.iter().cloned().map(PublicItem::Drain);
        Encoded {
            public: compressed_part(updates.chain(edges).chain(drains)),
            secret: compressed_part(secrets),
        }
    }
}

impl Publishers {
    /// Moves on to `version` by an encoded change. On an edge `secret` is empty. If `public` is empty
    /// too, only the version rises.
    pub fn apply(&mut self, version: u64, public: &[u8], secret: &[u8]) -> Result<()> {
        self.provenance.note_step(self.version, version);
        if public.is_empty() {
            self.version = version;
            return Ok(());
        }
        self.is_public |= secret.is_empty();
        let mut packing = Packing::for_change((&self.ids, &self.packed), version, self.added);
        let change = self.decode(public, secret, self.is_public.then_some(&mut packing))?;
        *self = self.after_packing(version, &change, packing)?;
        Ok(())
    }

    /// Reads a change to this version.
    pub(crate) fn decode(
        &self,
        public: &[u8],
        secret: &[u8],
        packing: Option<&mut Packing>,
    ) -> Result<Change> {
        match public.first() {
            Some(&legacy::FORMAT) => legacy::change(self, public, secret),
            _ => Ok(read(public, secret, packing)?.content),
        }
    }

    /// On an edge `secret` is empty. If `public` is empty too, so is the table.
    pub fn from_snapshot(version: u64, public: &[u8], secret: &[u8]) -> Result<Self> {
        let (is_public, mut packing) = (secret.is_empty() && !public.is_empty(), Packing::default());
        let snapshot = match public.first() {
            Some(&legacy::FORMAT) => legacy::snapshot(public, secret)?,
            _ => read(public, secret, is_public.then_some(&mut packing))?,
        };
        snapshot.into_table(version, is_public, packing)
    }

    pub fn snapshot(&self) -> Encoded {
        let (entries, provenance) = (in_order(self.ids.iter()), &self.provenance);
        let publishers = self.public_items(&entries);
        let edges = self.revoked_edges.names().into_iter().map(PublicItem::RevokedEdge);
        let drains = self.drains.iter().map(PublicItem::Drain);
        let unlisted = self.unlisted.sorted();
        let unlisted =
            unlisted.iter().map(|it| PublicItem::UnlistedHost { name: &it.name, version: it.version });
        let public = compressed_part(publishers.chain(edges).chain(drains).chain(unlisted));
        if self.is_public {
            return Encoded { public, secret: Vec::new() };
        }
        let (id, changed_at, is_edited) = (provenance.id, provenance.changed_at, provenance.is_edited);
        let secrets = (entries.iter().map(|entry| secret_of(&entry.publisher)))
            .chain(self.revoked.sorted().into_iter().map(|token| SecretItem::RevokedToken(token.0)))
            .chain(
                self.former_publishers
                    .sorted()
                    .into_iter()
                    .map(Cow::Borrowed)
                    .map(SecretItem::FormerPublisher),
            )
            .chain(self.former_hosts.sorted().into_iter().map(Cow::Borrowed).map(SecretItem::FormerHost))
            .chain([SecretItem::Descent(provenance.descent), SecretItem::Table { id, changed_at, is_edited }])
            .chain(
                (provenance.resumed_at > 0).then_some(SecretItem::MadeRequest {
                    request: RESUMPTION,
                    version: provenance.resumed_at,
                }),
            )
            .chain(
                provenance
                    .requests
                    .iter()
                    .map(|&(request, version)| SecretItem::MadeRequest { request, version }),
            )
            .chain(
                provenance
                    .last_file
                    .map(|(fingerprint, version)| SecretItem::LastFile { fingerprint, version }),
            )
            .chain(self.operators().map(operator_of))
            .chain(self.audit().next().map(|_| SecretItem::Audit(Arc::clone(&self.audit))))
            .chain(self.former_origin_lease_s.map(SecretItem::FormerOriginLeaseS))
            .chain(provenance.ancestry.last_edit.map(|_| SecretItem::Ancestry(provenance.ancestry.clone())))
            .chain(self.backup_servers.clone().map(SecretItem::BackupServers))
            .chain(provenance.lost_after.map(SecretItem::LostAfter))
            .chain(self.rerouted.iter().map(|(id, &version)| SecretItem::ReroutedAt(id, version)))
            .chain(self.former_graces.iter().map(|(id, graces)| SecretItem::FormerGraces(id, graces.into())));
        Encoded { public, secret: part(secrets) }
    }
}

/// A change reads as a snapshot that has only its content. That leaves out the publishers that `packing` takes.
fn read(public: &[u8], secret: &[u8], mut packing: Option<&mut Packing>) -> Result<Snapshot> {
    let (mut snapshot, mut origins) = (Snapshot::default(), OriginInterner::default());
    let Snapshot { content, dates, provenance, audit, rerouted, unlisted } = &mut snapshot;
    read_items(public, |bytes| {
        let (item, rest) = postcard::take_from_bytes(bytes).ok()?;
        match item {
            PublicItem::Publisher { id, hosts, origin, fields }
                if packing.as_mut().is_some_and(|it| it.take(id, &hosts, &origin, &fields)) => {}
            PublicItem::Publisher { id, hosts, origin, fields } => {
                let mut publisher = Publisher::sharing(id, hosts.into_owned(), origins.get(&origin));
                for field in fields {
                    match field {
                        PublicField::Dates(own) => dates.push(own),
                        PublicField::StalenessBoundS(seconds) => publisher.staleness_bound_s = Some(seconds),
                        PublicField::ServeStaleS(seconds) => publisher.serve_stale_s = Some(seconds),
                    }
                }
                content.updates.push((id.into(), Some(Arc::new(publisher))));
            }
            PublicItem::Removed(id) => content.updates.push((id.into(), None)),
            PublicItem::RevokedEdge(name) => content.revoked_edges.extend([name]),
            PublicItem::Drain(drain) => content.drains.push(drain),
            PublicItem::UnlistedHost { name, version } => {
                _ = unlisted.replace(UnlistedHost { name: name.into(), version })
            }
        }
        Some(rest)
    })?;
    let mut publishers = content.updates.iter_mut().flat_map(|(_, publisher)| publisher).map(Arc::make_mut);
    read_items(secret, |bytes| {
        let (item, rest) = postcard::take_from_bytes(bytes).ok()?;
        match item {
            SecretItem::Publisher(fields) => fill_in(publishers.next()?, fields),
            SecretItem::RevokedToken(hash) => content.revoked.push(TokenHash(hash)),
            SecretItem::FormerPublisher(former) => content.former_publishers.push(former.into_owned()),
            SecretItem::FormerHost(former) => content.former_hosts.push(former.into_owned()),
            SecretItem::Descent(descent) => content.descent = Some(descent),
            SecretItem::Request(request) => content.requests.push(request),
            SecretItem::File(fingerprint) => content.file = Some(fingerprint),
            SecretItem::Carryover(it) => content.carryover = Some(it.into_owned()),
            SecretItem::Ancestry(ancestry) => provenance.ancestry = ancestry,
            SecretItem::BackupServers(servers) => content.backup_servers = Some(servers),
            SecretItem::Approval => content.is_approval = true,
            SecretItem::Rerouted(id) => content.rerouted.push(id.into()),
            SecretItem::Table { id, changed_at, is_edited } => {
                (provenance.id, provenance.changed_at, provenance.is_edited) = (id, changed_at, is_edited);
            }
            SecretItem::MadeRequest { request: RESUMPTION, version } => provenance.resumed_at = version,
            SecretItem::MadeRequest { request, version } => {
                Arc::make_mut(&mut provenance.requests).push_back((request, version))
            }
            SecretItem::LastFile { fingerprint, version } => {
                provenance.last_file = Some((fingerprint, version))
            }
            SecretItem::Audit(log) => *audit = log,
            SecretItem::AuditEntry(entry) => content.audit.push(entry.into_owned()),
            SecretItem::Operator(hash, role, fields) => {
                content.operators.push(OperatorToken { token: token_from(hash, fields), role })
            }
            SecretItem::LostAfter(version) => provenance.lost_after = Some(version),
            SecretItem::ReroutedAt(id, version) => _ = rerouted.insert(id.into(), version),
            SecretItem::FormerGraces(id, graces) => {
                _ = content.former_graces.insert(id.into(), graces.into())
            }
            SecretItem::FormerOriginLeaseS(seconds) => content.former_origin_lease_s = Some(seconds),
        }
        Some(rest)
    })?;
    ensure!(secret.is_empty() || publishers.next().is_none(), UNREADABLE);
    Ok(snapshot)
}
