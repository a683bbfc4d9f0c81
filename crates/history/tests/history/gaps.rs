//! What a history tells other intakes of the records that it has evicted.

use super::*;

#[tokio::test]
async fn the_gaps_of_very_many_publishers_fit_one_answer_and_each_is_still_owned_up_to() {
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [source, keeper] = [0, 1].map(|stream| start(options(folders[usize::from(stream)].path(), stream)));
    source.take([(id(1), &noise("p0", 32))]);
    source.flush().await.unwrap();
    let evict = "DELETE FROM rows WHERE owner = '/tail';
        WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 150000)
        INSERT INTO gaps SELECT printf('%036d', n), unixepoch() * 1000 - n, unixepoch() * 1000 - n FROM numbers";
    rusqlite::Connection::open(folders[0].path().join("history.sqlite"))
        .unwrap()
        .execute_batch(evict)
        .unwrap();

    let findings = postcard::to_stdvec(&source.search(query(None)).await.unwrap()).unwrap();
    let wanted = keeper.wanted(0, CopyLane::Quiet).await.unwrap();
    let parcel = source.rows_for(wanted.clone()).await.unwrap().encode().unwrap();
    assert!(findings.len().max(parcel.len()) < 1 << 20, "{} and {} bytes", findings.len(), parcel.len());
    keeper.keep(&wanted, RowParcel::decode(&parcel).unwrap()).await.unwrap();
    for publisher in [1, 150_000].map(|number| format!("{number:036}")) {
        let doubts = search(&[&keeper], &query(Some(&publisher))).await.doubts;
        assert!(doubts.iter().any(|it| matches!(it, Incompleteness::Dropped { .. })), "{doubts:?}");
    }
}
