//! What every request to this API goes through: who sent it, and the one way to have a change made and see it in force.

use std::sync::Arc;
use std::time::Duration;

use http::StatusCode;
use larkspur_history::agreed_ms;
use larkspur_protocol::Refusal;
use larkspur_publishers::{
    AuditAction, Author, ChangeRequest, Credential, Denial, Objection, Operation, OperatorRole,
    OperatorToken, Publishers, TokenHash,
};
use larkspur_service::servers::page_size;
use larkspur_service::{random_u64, redact};
use larkspur_types::Time;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::in_force::Awaited;
use crate::api::common::{ApiReply, BEARER_HEADER, bearer_token, json_reply, to_json};
use crate::api::json::parse_object;
use crate::body::RequestBody;
use crate::caller::{Authority, Caller};
use crate::desk::MAX_OWN_WAITING;
use crate::failure::ApiError;
use crate::head::RequestHead;
use crate::publishers::messages::{Changed, IN_DOUBT, ListQuery, MAX_TIMEOUT_S};
use crate::publishers::{EditError, on};
use crate::service::Service;

const MAX_OPERATIONS: usize = 2000;
const USUAL_TIMEOUT_S: u32 = 30;
/// An intake that has not heard from a majority for this long leaves changes to the others.
const SILENCE: Duration = Duration::from_millis(1500);

pub struct OperatorRequest<'a> {
    pub service: &'a Service,
    pub head: &'a RequestHead,
    query: &'a [u8],
    pub came: Time,
    pub token: TokenHash,
    /// An operator's request has an `operator`, and any other has a `publisher`.
    pub operator: Option<OperatorToken>,
    pub publisher: Option<Caller>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WaitQuery {
    timeout_s: Option<u32>,
}

impl<'a> OperatorRequest<'a> {
    pub async fn begin(
        service: &'a Service,
        head: &'a RequestHead,
        query: &'a [u8],
        least: OperatorRole,
    ) -> Result<Self, ApiError> {
        let text = bearer_token(head).ok_or(ApiError::NoToken { header: BEARER_HEADER })?;
        let (token, came) = (TokenHash::of(text), service.clock.now());
        let operator = service.operator(head, &token, least)?;
        let mut publisher =
            operator.is_none().then(|| service.authenticate(head, Some(text), BEARER_HEADER)).transpose()?;
        if let Some(publisher) = &mut publisher {
            if publisher.token.as_ref().is_some_and(|token| token.is_main()) {
                publisher.authority = Authority::Main;
            }
            service.admit_question(publisher).await?;
        }
        Ok(Self { service, head, query, came, token, operator, publisher })
    }

    pub fn role(&self) -> Option<OperatorRole> {
        self.operator.as_ref().map(|it| it.role)
    }

    /// The ID of the autoscaler's token, if the request has that or one of its join tokens.
    pub fn autoscaler(&self) -> Option<String> {
        self.operator.as_ref()?.autoscaler()
    }

    pub fn may_manage(&self, server: &str) -> bool {
        self.operator.as_ref().is_some_and(|it| it.manages(server))
    }

    /// Lets an autoscaler through too, which the caller must then keep to what is its own.
    pub fn require_unless_autoscaler(&self, least: OperatorRole) -> Result<(), ApiError> {
        if self.role() == Some(OperatorRole::Autoscaler) { Ok(()) } else { self.require(least) }
    }

    pub fn require(&self, least: OperatorRole) -> Result<(), ApiError> {
        if self.role() >= Some(least) { Ok(()) } else { Err(ApiError::Forbidden(least.is_needed())) }
    }

    pub fn require_unless_own(&self, least: OperatorRole, id: &str) -> Result<(), ApiError> {
        if self.publisher.as_ref().is_some_and(|own| own.id == id) { Ok(()) } else { self.require(least) }
    }

    pub fn is_local(&self) -> bool {
        self.service.desk.is_local(&self.token, self.head.peer)
    }

    pub fn query<T: DeserializeOwned>(&self) -> Result<T, ApiError> {
        let refusal = |error| ApiError::BadRequest(format!("cannot read the query: {error:.300}"));
        serde_urlencoded::from_bytes(self.query).map_err(|error| refusal(error.to_string()))
    }

    /// How long to wait until a saved change is in force.
    pub fn patience(&self) -> Result<Duration, ApiError> {
        patience(self.query::<WaitQuery>()?.timeout_s)
    }

    /// Reads the body as JSON. An empty body counts as `{}`.
    pub async fn json<T: DeserializeOwned>(&self, body: &mut RequestBody) -> Result<T, ApiError> {
        let reserve = |bytes| {
            self.publisher.as_ref().map(|it| self.service.admission.reserve_body(it, bytes)).transpose()
        };
        let (bytes, _memory) = body.read(reserve).await?;
        parse_object(if bytes.is_empty() { b"{}" } else { &bytes }).map_err(|error| denied(&error.into()))
    }

    /// It has every change that is in force. A command on this machine also sees those that are only saved, and any
    /// edit of the file that came just before it.
    pub async fn table(&self) -> Result<Arc<Publishers>, ApiError> {
        if !self.is_local() {
            return Ok(Arc::clone(&*self.service.publishers()?));
        }
        self.require_majority()?;
        self.service.desk.watcher.catch_up().await?;
        Ok(self.service.desk.editor.latest().await?)
    }

    /// `page` is given the most items to list, and gives them with the next page's cursor.
    pub async fn list<T: Serialize>(
        &self,
        name: &'static str,
        page: impl FnOnce(&Publishers, &ListQuery, usize) -> Result<(Vec<T>, Option<String>), ApiError>
        + Send
        + 'static,
    ) -> Result<ApiReply, ApiError> {
        self.require(OperatorRole::ReadOnly)?;
        let query: ListQuery = self.query()?;
        let limit = page_size(query.limit).map_err(ApiError::BadRequest)?;
        let (table, _turn) = (self.table().await?, self.service.desk.listing.lock().await);
        let reply = move |table: &Publishers| {
            page(table, &query, limit)
                .map(|(items, next)| json_reply(StatusCode::OK, &json!({name: items, "next": next})))
        };
        on(&table, reply).await?
    }

    pub fn require_majority(&self) -> Result<(), ApiError> {
        let is_recent = |as_of| self.service.clock.now() - as_of < SILENCE;
        if self.service.confirmation.as_of().is_some_and(is_recent) {
            Ok(())
        } else if self.service.confirmation.lacks_table.load(std::sync::atomic::Ordering::Relaxed) {
            Err(EditError::Frozen.into())
        } else {
            Err(Refusal::NoMajority.into())
        }
    }

    pub fn author(&self) -> Author {
        let city = || Credential::Local(self.service.desk.city.clone());
        let credential = if self.is_local() { city() } else { Credential::Token(self.token) };
        Author { credential, from: Some(self.head.peer), at_ms: agreed_ms() }
    }

    pub fn idempotency_key(&self) -> Option<&[u8]> {
        self.head.header("idempotency-key")
    }

    /// The same at any intake, for the same sender, `Idempotency-Key` and content.
    pub fn request_number(&self, content: &impl Serialize) -> u64 {
        let Some(key) = self.idempotency_key() else { return random_u64() };
        let named = to_json(&(key, Some(self.token).filter(|_| !self.is_local()), content));
        let digest = aws_lc_rs::digest::digest(&aws_lc_rs::digest::SHA256, &named);
        u64::from_le_bytes(*digest.as_ref().first_chunk().expect("SHA-256 gives 32 bytes"))
    }

    /// Returns a table that has the change.
    pub async fn save(&self, request: &Arc<ChangeRequest>) -> Result<Arc<Publishers>, ApiError> {
        let (desk, operations, came) = (&self.service.desk, &request.operations, self.service.clock.now());
        let limit = if self.operator.is_some() { MAX_OPERATIONS } else { MAX_OWN_WAITING };
        if operations.len() > limit {
            let text = format!("the request has more than the limit of {limit} operations; split it");
            return Err(ApiError::Other(StatusCode::PAYLOAD_TOO_LARGE, "too_large", text));
        }
        if let Some(operator) = &self.operator
            && (operations.is_empty() || !operations.iter().all(|it| it.is_open_to(operator)))
        {
            self.require(operations.iter().map(Operation::role).max().unwrap_or(OperatorRole::Manager))?;
        }
        self.require_majority()?;
        let is_token = |it: &&Operation| matches!(it, Operation::AddToken { .. } | Operation::AddOperator(_));
        let tokens = operations.iter().filter(is_token).count();
        // No publisher's ID has a space.
        let autoscaler = self.autoscaler().filter(|_| tokens > 0).map(|id| format!("autoscaler {id}").into());
        let _room = desk.admit(
            self.publisher.as_ref().map(Caller::account).or(autoscaler).as_deref(),
            operations.len(),
            tokens,
        )?;
        if self.is_local() {
            desk.watcher.catch_up().await?;
        }
        desk.editor.make(Arc::clone(request), came).await.map_err(unsaved)
    }

    /// Puts on record what is done outside the table.
    pub async fn note(&self, action: AuditAction, detail: String) -> Result<Arc<Publishers>, ApiError> {
        let (author, operations) = (Some(self.author()), vec![Operation::Note(action, detail)]);
        self.save(&Arc::new(ChangeRequest { number: random_u64(), author, operations, is_remembered: false }))
            .await
    }

    pub async fn change(&self, operations: Vec<Operation>) -> Result<(Changed, Arc<Publishers>), ApiError> {
        self.change_as(self.request_number(&operations), operations).await
    }

    /// For operations that depend on more than the request, whose repeat must have the same `number`.
    pub async fn change_as(
        &self,
        number: u64,
        operations: Vec<Operation>,
    ) -> Result<(Changed, Arc<Publishers>), ApiError> {
        let patience = self.patience()?;
        let is_remembered =
            self.idempotency_key().is_some() && operations.iter().any(Operation::is_reversible);
        let request =
            Arc::new(ChangeRequest { number, author: Some(self.author()), operations, is_remembered });
        let table = self.save(&request).await?;
        let routes_done = self.service.confirmation.in_force.borrow().routes_done;
        let awaited = move |table: &Publishers| Awaited::of_request(table, &request.operations, routes_done);
        Ok((self.follow(&table, awaited, patience).await?, table))
    }

    /// Waits until a change that `table` has is in force.
    pub async fn follow(
        &self,
        table: &Arc<Publishers>,
        awaited: impl FnOnce(&Publishers) -> Awaited + Send + 'static,
        patience: Duration,
    ) -> Result<Changed, ApiError> {
        on(table, awaited).await.map_err(unsaved)?.follow(self.service, patience).await.map_err(unsaved)
    }

    pub async fn answer(&self, operations: Vec<Operation>) -> Result<ApiReply, ApiError> {
        Ok(changed_reply(&self.change(operations).await?.0, json!({})))
    }
}

pub fn patience(timeout_s: Option<u32>) -> Result<Duration, ApiError> {
    match timeout_s.unwrap_or(USUAL_TIMEOUT_S) {
        seconds @ ..=MAX_TIMEOUT_S => Ok(Duration::from_secs(seconds.into())),
        _ => Err(ApiError::BadRequest(format!("`timeout_s` must be from 0 to {MAX_TIMEOUT_S}"))),
    }
}

/// A success only if the change is in force. Either way it has the fields of `result`.
pub fn changed_reply(changed: &Changed, mut result: Value) -> ApiReply {
    result
        .as_object_mut()
        .expect("it is an object")
        .extend(json!(changed).as_object().cloned().unwrap_or_default());
    if changed.error.is_some() {
        result["code"] = "not_in_force".into();
    }
    json_reply(if changed.error.is_some() { StatusCode::GATEWAY_TIMEOUT } else { StatusCode::OK }, &result)
}

/// Errors quote their input, and people paste tokens into the wrong field.
pub fn denied(error: &anyhow::Error) -> ApiError {
    let (status, code) = match error.downcast_ref::<Denial>().map(|denial| denial.0) {
        None => (StatusCode::BAD_REQUEST, "bad_request"),
        Some(Objection::Forbidden) => (StatusCode::FORBIDDEN, "forbidden"),
        Some(Objection::NotFound) => (StatusCode::NOT_FOUND, "not_found"),
        Some(Objection::Conflict) => (StatusCode::CONFLICT, "conflict"),
        Some(Objection::Limit) => (StatusCode::CONFLICT, "over_limit"),
        Some(Objection::Unexpected) => (StatusCode::PRECONDITION_FAILED, "precondition_failed"),
    };
    ApiError::Other(status, code, format!("{:.2000}", redact(&format!("{error:#}"))))
}

pub fn unsaved(error: EditError) -> ApiError {
    let EditError::Unavailable = error else { return error.into() };
    let text = format!("{error}, and the change may still take effect; try another intake");
    ApiError::Other(StatusCode::SERVICE_UNAVAILABLE, IN_DOUBT, text)
}

impl From<EditError> for ApiError {
    fn from(error: EditError) -> Self {
        match &error {
            EditError::Refused(cause) => denied(cause),
            EditError::Frozen => Self::Other(StatusCode::CONFLICT, "frozen", error.to_string()),
            EditError::Adopting => Self::Other(StatusCode::SERVICE_UNAVAILABLE, "busy", error.to_string()),
            EditError::Unavailable => Refusal::NoMajority.into(),
        }
    }
}
