//! Answers an intake's questions, for `larkspur explain` and about copies of the table.

use std::sync::Arc;

use larkspur_service::inquiry::{EdgeView, Inquiry, PageState, RequestedPage};
use larkspur_service::{BoundNode, ReplyName};
use parking_lot::Mutex;

use crate::table_copies::TableCopies;

/// Tells what a cache holds of a page, and changes nothing.
pub type Look = Arc<dyn Fn(&RequestedPage) -> PageState + Send + Sync>;

pub fn answer(node: &BoundNode, look: Option<Look>, copies: Arc<Mutex<TableCopies>>) {
    let own = node.name.clone();
    node.questions.answer_with(move |question| {
        let (own, look) = (own.get(), look.clone());
        let copies = Arc::clone(&copies);
        // The cache may have to read its disk.
        let answer = tokio::task::spawn_blocking(move || {
            if let Ok(question) = serde_json::from_slice(&question) {
                return copies.lock().answer(question).unwrap_or_default();
            }
            let answer = serde_json::from_slice(&question).and_then(|Inquiry { page, name }| {
                let is_meant = name.is_none_or(|name| ReplyName::spell(&name).eq_ignore_ascii_case(own));
                let view =
                    look.filter(|_| is_meant).map(|look| EdgeView { name: own.into(), holding: look(&page) });
                serde_json::to_vec(&view)
            });
            answer.unwrap_or_default()
        });
        async { answer.await.unwrap_or_default() }
    });
}
