mod adoption;
mod changes;
mod families;
mod files;
mod formats;
mod former_terms;
mod graces;
mod limits;
mod long_lists;
mod offers;
mod ownerships;
mod packing;
mod requests;
mod restores;
mod revoked_edges;
mod text;
mod tokens;

use larkspur_publishers::{
    Change, Fields, Operation, Publisher, Publishers, PublishersFile, Token, TokenHash,
};

/// Owns `ID.example`, and has the token `ID`.
fn publisher(id: &str) -> Publisher {
    let hosts = vec![format!("{id}.example")];
    let tokens = vec![Token::of(id.as_bytes())];
    Publisher { tokens, ..Publisher::new(id, hosts, "http://origin.example".parse().unwrap()) }
}

fn set(id: &str, fields: Fields) -> Operation {
    Operation::Set { id: id.into(), fields }
}

fn set_hosts(id: &str, hosts: &[&str]) -> Operation {
    set(id, Fields { hosts: Some(hosts.iter().map(|&host| host.into()).collect()), ..Fields::default() })
}

fn set_bound(id: &str, seconds: u32) -> Operation {
    set(id, Fields { staleness_bound_s: Some(seconds), ..Fields::default() })
}

fn add_token(id: &str, token: &str) -> Operation {
    Operation::AddToken { id: id.into(), token: Token::of(token.as_bytes()) }
}

fn revoke(token: &str) -> Operation {
    Operation::RevokeToken { id: None, token_id: TokenHash::of(token.as_bytes()).id() }
}

fn remove(id: &str) -> Operation {
    Operation::Remove { id: id.into() }
}

/// As it reads back from its text.
fn saved(file: &PublishersFile) -> PublishersFile {
    PublishersFile::parse(file.to_text().as_bytes()).unwrap()
}

fn edited(file: &PublishersFile, operation: Operation) -> PublishersFile {
    saved(&file.edited(operation, 9000).unwrap())
}

/// An intake's table and an edge's, kept in step through the encoded changes.
#[derive(Default)]
struct Network {
    intake: Publishers,
    edge: Publishers,
}

impl Network {
    fn with(ids: &[&str]) -> Self {
        let mut network = Self::default();
        network.run(&ids.iter().map(|id| Operation::Add(publisher(id))).collect::<Vec<_>>()).unwrap();
        network
    }

    fn request(&self) -> u64 {
        1000 + self.intake.version()
    }

    fn now_ms(&self) -> u64 {
        5000 + self.intake.version()
    }

    fn run(&mut self, operations: &[Operation]) -> Result<(), String> {
        self.commit(&self.intake.plan(self.request(), operations).map_err(|error| format!("{error:#}"))?);
        Ok(())
    }

    fn pull(&self) -> PublishersFile {
        saved(&PublishersFile::of(&self.intake))
    }

    fn push(&mut self, file: &PublishersFile, is_forced: bool) -> Result<(), String> {
        let change =
            self.intake.plan_file(self.request(), file, is_forced).map_err(|it| format!("{it:#}"))?;
        if !change.is_empty() {
            self.commit(&change);
        }
        Ok(())
    }

    /// A new network whose first file is this one.
    fn founded_on(file: &PublishersFile) -> Self {
        let mut network = Self::default();
        network.commit(&network.intake.plan_file(7, file, false).unwrap());
        network
    }

    /// As when the intake restarts, or another copies its table.
    fn reload(&mut self) {
        let snapshot = self.intake.snapshot();
        self.intake =
            Publishers::from_snapshot(self.intake.version(), &snapshot.public, &snapshot.secret).unwrap();
    }

    fn commit(&mut self, change: &Change) {
        let change = self.intake.dated(change.clone(), self.now_ms());
        let (version, encoded) = (self.intake.version() + 1, self.intake.encode_checked(&change).unwrap());
        self.intake.apply(version, &encoded.public, &encoded.secret).unwrap();
        self.edge.apply(version, &encoded.public, &[]).unwrap();
    }
}
