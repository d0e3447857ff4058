//! A stream takes room only while its replies are on their way.

use switchyard_api::*;
use switchyard_types::Transfer;

use crate::chain::*;
use crate::validator::*;

#[tokio::test]
async fn all_64_followers_stay_although_each_has_been_sent_a_large_block() {
    let mut validator = Validator::new();
    let line = Transfer { reference: "r".repeat(35), ..transfer(1, 2, 1) };
    let large = Vec::from_iter((0..2_000).map(|_| validator.chain.pay_all(None, vec![line.clone()])));
    validator.commit(vec![large.chunks(500).map(batch).collect()]).await;
    let mut followers = Vec::new();
    for _ in 0..64 {
        let mut blocks = validator.api().follow_blocks(Span::default()).await.unwrap().into_inner();
        assert!(64 * blocks.message().await.unwrap().unwrap().block.len() > CONNECTIONS_BYTES);
        followers.push(blocks);
    }

    let next = validator.chain.pay(1, 2, 1);
    validator.commit(vec![vec![batch(&[next])]]).await;

    for blocks in &mut followers {
        assert_eq!(blocks.message().await.unwrap().unwrap().height, 2);
    }
    validator.api().get_block(BlockRequest { height: 1 }).await.unwrap();
}
