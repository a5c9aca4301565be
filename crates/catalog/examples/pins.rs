//! Times `Catalog::pin` against a running etcd: `pins CALLERS SECONDS ENDPOINT...`.
//! Pause or kill a member meanwhile, and the longest wait is what the failover cost.

use std::time::{Duration, Instant};

use berth_catalog::{Catalog, EtcdConfig};

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [callers, seconds, endpoints @ ..] = arguments.as_slice() else {
        return Err("usage: pins CALLERS SECONDS ENDPOINT...".into());
    };
    let catalog =
        Catalog::etcd(EtcdConfig { endpoints: endpoints.to_vec(), ..EtcdConfig::default() }, None).await?;
    let end = Instant::now() + Duration::from_secs(seconds.parse()?);
    let caller = async |_| {
        let mut waits = Vec::new();
        while Instant::now() < end {
            let began = Instant::now();
            catalog.pin().await?;
            waits.push(began.elapsed());
        }
        Ok::<_, berth_types::Error>(waits)
    };
    let callers = (0..callers.parse::<u32>()?).map(caller);
    let mut waits = futures::future::try_join_all(callers).await?.concat();
    waits.sort();
    let at = |quantile: f64| waits[((waits.len() - 1) as f64 * quantile) as usize];
    println!("{} pins: p50 {:.2?}, p99 {:.2?}, longest {:.2?}", waits.len(), at(0.5), at(0.99), at(1.0));
    Ok(())
}
