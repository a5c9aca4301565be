use super::*;
use crate::log::simulation::Memory;

/// Whether `log` waits out a turn of `asker`'s that never ends.
async fn waits_for(log: &Log, asker: &Log, time: Duration) -> bool {
    let turns = async || log.store.glance(vec![Turn::read_all()]).await.unwrap().remove(0);
    asker.take_turn(time).await.unwrap();
    log.note_turns(&turns().await);
    log.give_way().await.unwrap();
    let is_taken_out = turns().await.is_empty();
    asker.end_turn().await.unwrap();
    is_taken_out
}

#[tokio::test]
async fn a_coordinator_that_is_too_slow_is_waited_for_once_and_spends_only_its_own_budget() {
    let store = Memory::default();
    let open = async || Log::open(Box::new(store.clone())).await.unwrap();
    let (well, slow, third) = (open().await, open().await, open().await);
    assert!(waits_for(&well, &slow, WAIT_MAX * 3).await);
    assert!(!waits_for(&well, &slow, WAIT_MAX * 3).await);
    assert!(waits_for(&well, &third, LOOK_EVERY).await);
}

#[test]
fn a_coordinator_that_always_asks_gets_its_share_and_no_more() {
    let (step, steps, began) = (Duration::from_millis(100), 8000, Instant::now());
    let (mut budgets, mut waited) = (Budgets::default(), Duration::ZERO);
    for now in (0..steps).map(|n| began + step * n) {
        if budgets.spent(now).is_empty() {
            budgets.charge(1, step, now);
            waited += step;
        }
    }
    let share = step * steps / SHARE;
    assert!((share..=share + WAIT_MAX + step).contains(&waited), "{waited:?}");
}
