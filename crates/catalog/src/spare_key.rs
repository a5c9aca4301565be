//! The key under which workers keep [spares](crate::spare).
//!
//! A snapshot has the roles' verifiers and their rights, which a worker may neither read nor choose. So its spare is
//! encrypted and authenticated, by a key that is in etcd from a cluster's first moments, and that never changes.
//!
//! ```text
//! "berth spare 1" │ nonce │ the snapshot as the catalog stores it, under AES-256-GCM │ tag
//! ```

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use berth_types::{Error, Result};

use crate::Snapshot;
use crate::format::{decode, encode};
use crate::store::{Read, Store, Transaction, Write};

const KEY: &str = "spare-key";
const FORMAT: &[u8] = b"berth spare 1";

pub(crate) struct SpareKey(LessSafeKey);

impl SpareKey {
    /// Draws one if the store has none. Nobody holds on to it past an era, since an override may lose one that is new.
    pub async fn of(store: &dyn Store) -> Result<SpareKey> {
        let writes = vec![Write::Put(KEY.into(), rand::random::<[u8; 32]>().into())];
        let draw = Transaction { guard: Some((KEY.into(), None)), writes, reads: vec![Read::one(KEY)] };
        SpareKey::new(&store.transact(draw).await?.concat().concat())
    }

    fn new(bytes: &[u8]) -> Result<SpareKey> {
        Ok(SpareKey(LessSafeKey::new(UnboundKey::new(&AES_256_GCM, bytes).map_err(Error::internal)?)))
    }

    pub fn encrypt(&self, snapshot: &Snapshot) -> Result<Vec<u8>> {
        let (nonce, mut body) = (rand::random::<[u8; NONCE_LEN]>(), encode(snapshot));
        self.0
            .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::from(FORMAT), &mut body)
            .map_err(Error::internal)?;
        Ok([FORMAT, &nonce, &body].concat())
    }

    /// None if it is damaged, forged or of another key.
    pub fn decrypt(&self, spare: &[u8]) -> Option<Snapshot> {
        let (nonce, body) = spare.strip_prefix(FORMAT)?.split_first_chunk()?;
        let (nonce, mut body) = (Nonce::assume_unique_for_key(*nonce), body.to_vec());
        decode(self.0.open_in_place(nonce, Aad::from(FORMAT), &mut body).ok()?).ok()
    }
}

#[cfg(test)]
mod tests {
    use berth_types::ClusterId;

    use super::*;

    #[test]
    fn a_spare_opens_only_whole_and_with_its_key() {
        let (key, snapshot) = (SpareKey::new(&[1; 32]).unwrap(), Snapshot::empty(ClusterId(7)));
        let spare = key.encrypt(&snapshot).unwrap();
        assert_eq!(key.decrypt(&spare), Some(snapshot));
        assert_eq!(SpareKey::new(&[2; 32]).unwrap().decrypt(&spare), None);
        for byte in 0..spare.len() {
            let mut forged = spare.clone();
            forged[byte] ^= 1;
            assert_eq!((key.decrypt(&forged), key.decrypt(&spare[..byte])), (None, None));
        }
    }
}
