//! What keepers hold is encrypted and authenticated: it has the roles' verifiers and rights, which a worker may neither read
//! nor choose.
//!
//! The *log's key* is drawn once, and lies in the store. For when the store is lost, each checkpoint has it too, under the
//! *outer key*, which comes from the coordinators' credentials. When those change, a repair gives the keepers a new checkpoint.
//!
//! ```text
//! an entry       box(the log's key, the change)
//! a checkpoint   box(the outer key, the log's key) │ box(the log's key, the snapshot)
//! box            nonce │ AES-256-GCM │ tag, which covers the ballot and the position too
//! ```

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use berth_keepers::{Ballot, Position};
use serde::{Deserialize, Serialize};

const KEY_BYTES: usize = 32;
const TAG_BYTES: usize = 16;
const BOXED_KEY_BYTES: usize = NONCE_LEN + KEY_BYTES + TAG_BYTES;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Key([u8; KEY_BYTES]);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct OuterKey {
    pub(crate) key: Key,
    /// Of two coordinators' keys, the keepers get the later.
    pub(crate) issued_unix_s: u64,
}

impl OuterKey {
    /// No worker may know `secret`.
    pub fn new(secret: &[u8], issued_unix_s: u64) -> OuterKey {
        OuterKey { key: Key::outer(secret), issued_unix_s }
    }
}

/// Boxes for what coordinators tell each other by way of workers. One opens only for the `subject` that it was sealed for.
#[derive(Clone, Copy)]
pub struct Envelopes(Key);

impl Envelopes {
    pub(crate) fn new(logs_key: Key) -> Envelopes {
        Envelopes(Key(blake3::derive_key("berth envelopes 1", &logs_key.0)))
    }

    pub fn seal(&self, subject: &[u8], bytes: Vec<u8>) -> Vec<u8> {
        self.key(subject).encrypt(Place::default(), bytes)
    }

    pub fn open(&self, subject: &[u8], sealed: &[u8]) -> Option<Vec<u8>> {
        self.key(subject).decrypt(Place::default(), sealed)
    }

    fn key(&self, subject: &[u8]) -> Key {
        Key(blake3::keyed_hash(&self.0.0, subject).into())
    }
}

/// Where a box belongs. It opens nowhere else.
#[derive(Clone, Copy, Default)]
pub(crate) struct Place(pub Ballot, pub Position);

impl Key {
    pub fn draw() -> Key {
        Key(rand::random())
    }

    pub fn outer(secret: &[u8]) -> Key {
        Key(blake3::derive_key("berth keepers outer key 1", secret))
    }

    pub fn encrypt(&self, place: Place, mut bytes: Vec<u8>) -> Vec<u8> {
        let nonce = rand::random::<[u8; NONCE_LEN]>();
        let sealed =
            self.aes().seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), place.aad(), &mut bytes);
        sealed.expect("it is far below the cipher's limit");
        [&nonce[..], &bytes].concat()
    }

    /// None if it is damaged, forged, out of its place or of another key.
    pub fn decrypt(&self, place: Place, boxed: &[u8]) -> Option<Vec<u8>> {
        let (nonce, body) = boxed.split_first_chunk()?;
        let (nonce, mut body) = (Nonce::assume_unique_for_key(*nonce), body.to_vec());
        let length = self.aes().open_in_place(nonce, place.aad(), &mut body).ok()?.len();
        body.truncate(length);
        Some(body)
    }

    pub fn encrypt_checkpoint(&self, outer: &Key, place: Place, snapshot: Vec<u8>) -> Vec<u8> {
        [outer.encrypt(place, self.0.into()), self.encrypt(place, snapshot)].concat()
    }

    /// The log's key and the snapshot, by whichever of the two keys fits.
    pub fn decrypt_checkpoint(
        own: Option<Key>,
        outer: &Key,
        place: Place,
        boxed: &[u8],
    ) -> Option<(Key, Vec<u8>)> {
        let (key, snapshot) = boxed.split_at_checked(BOXED_KEY_BYTES)?;
        let key = outer.decrypt(place, key).and_then(|key| key.try_into().ok()).map(Key).or(own)?;
        Some((key, key.decrypt(place, snapshot)?))
    }

    fn aes(&self) -> LessSafeKey {
        LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &self.0).expect("it has the right length"))
    }
}

impl Place {
    fn aad(self) -> Aad<Vec<u8>> {
        let Place(ballot, position) = self;
        Aad::from(
            [ballot.round, ballot.owner, position.version.0, position.nonce].map(u64::to_le_bytes).concat(),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_checkpoint_opens_only_whole_in_its_place_and_with_one_of_its_keys() {
        let (key, outer, other) = (Key::draw(), Key::outer(b"ours"), Key::outer(b"theirs"));
        let place = Place(Ballot::default(), Position::default());
        let boxed = key.encrypt_checkpoint(&outer, place, b"roles".into());
        let open =
            |own, outer, place, boxed: &[u8]| Some(Key::decrypt_checkpoint(own, outer, place, boxed)?.1);
        assert_eq!(open(None, &outer, place, &boxed).unwrap(), b"roles");
        assert_eq!(open(Some(key), &other, place, &boxed).unwrap(), b"roles");
        assert_eq!(open(Some(Key::draw()), &other, place, &boxed), None);
        assert_eq!(open(None, &outer, Place(Ballot { round: 1, owner: 0 }, place.1), &boxed), None);
        for byte in 0..boxed.len() {
            let mut forged = boxed.clone();
            forged[byte] ^= 1;
            assert_eq!(
                (open(None, &outer, place, &forged), open(None, &outer, place, &boxed[..byte])),
                (None, None)
            );
        }
    }
}
