//! Answers an intake's questions, for `larkspur explain` and about copies of the table.

use std::sync::Arc;

use larkspur_service::BoundNode;
use larkspur_service::inquiry::{EdgeView, Inquiry, PageState, RequestedPage};
use parking_lot::Mutex;

use crate::table_copies::TableCopies;

/// Tells what a cache holds of a page, and changes nothing.
pub type Look = Arc<dyn Fn(&RequestedPage) -> PageState + Send + Sync>;

pub fn answer(node: &BoundNode, look: Option<Look>, copies: Arc<Mutex<TableCopies>>) {
    let (own, keys) = (node.name.clone(), node.keys.clone());
    node.questions.answer_with(move |question| {
        let (own, look, enrolled_as) =
            (own.clone(), look.clone(), keys.borrow().node.enrolled_as().map(String::from));
        let copies = Arc::clone(&copies);
        // The cache may have to read its disk.
        let answer = tokio::task::spawn_blocking(move || {
            if let Ok(question) = serde_json::from_slice(&question) {
                return copies.lock().answer(question).unwrap_or_default();
            }
            let answer = serde_json::from_slice(&question).and_then(|Inquiry { page, name }| {
                let is_meant = name.is_none_or(|name| {
                    enrolled_as.iter().chain([&own]).any(|mine| name.eq_ignore_ascii_case(mine))
                });
                let view = look.filter(|_| is_meant).map(|look| EdgeView { name: own, holding: look(&page) });
                serde_json::to_vec(&view)
            });
            answer.unwrap_or_default()
        });
        async { answer.await.unwrap_or_default() }
    });
}
