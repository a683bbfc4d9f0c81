//! Answers an intake's questions for `larkspur explain`.

use std::sync::Arc;

use larkspur_service::Node;
use larkspur_service::inquiry::{EdgeView, Holding, Inquiry, Page};

/// Tells what a cache holds of a page, and changes nothing.
pub type Look = Arc<dyn Fn(&Page) -> Holding + Send + Sync>;

pub fn answer(node: &Node, look: Option<Look>) {
    let own = node.name.clone();
    node.questions.answer_with(move |question| {
        let (own, look) = (own.clone(), look.clone());
        async move {
            let answer = serde_json::from_slice(&question).and_then(|Inquiry { page, name }| {
                let is_meant = name.is_none_or(|name| name.eq_ignore_ascii_case(&own));
                let view = look.filter(|_| is_meant).map(|look| EdgeView { name: own, holding: look(&page) });
                serde_json::to_vec(&view)
            });
            answer.unwrap_or_default()
        }
    });
}
