//! The rules of a store that Berth relies on. Each is tried on a folder, and on a real S3 server.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::process::{Child, Command};
use std::sync::Arc;
use std::time::Duration;

use berth_objects::faults::{Fault, Faulty};
use berth_objects::folder::Folder;
use berth_objects::{Failure, SILENCE_MAX, Store, keys, s3, whole_reply};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::local::LocalFileSystem;
use object_store::path::Path as Key;
use object_store::{GetOptions, ObjectStore, ObjectStoreExt, PutMode, Result};
use tempfile::TempDir;

const SECRET: &str = "not-much-of-a-secret";

struct Server {
    process: Child,
    port: u16,
    _folder: TempDir,
}

impl Server {
    async fn start() -> Server {
        let port = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
        let (script, folder) =
            (concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/s3-server"), TempDir::new().unwrap());
        let process = Command::new(script).arg(folder.path()).arg(port.to_string()).spawn().unwrap();
        let mut server = Server { process, port, _folder: folder };
        while TcpStream::connect(("127.0.0.1", port)).is_err() {
            assert!(server.process.try_wait().unwrap().is_none(), "the server has ended");
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        // It listens before it serves.
        server.store().put(&key("ready"), "".into()).await.unwrap();
        server
    }

    fn options(&self, secret: &str) -> s3::Options {
        let endpoint = format!("http://127.0.0.1:{}", self.port);
        let options = [
            ("aws_endpoint_url", &*endpoint),
            ("aws_access_key_id", "tester"),
            ("aws_secret_access_key", secret),
            ("aws_region", "us-east-1"),
        ];
        options.map(|(name, value)| (name.to_owned(), value.to_owned())).into()
    }

    fn store(&self) -> Store {
        Arc::new(s3::client("berth", &self.options(SECRET)).unwrap())
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}

fn key(text: &str) -> Key {
    keys::parse(text).unwrap()
}

fn failure<T>(outcome: Result<T>) -> Option<Failure> {
    outcome.err().as_ref().map(Failure::of)
}

async fn read(store: &Store, key: &Key) -> Result<Vec<u8>> {
    Ok(store.get(key).await?.bytes().await?.into())
}

async fn listed(store: &Store, prefix: &str) -> BTreeSet<String> {
    store.list(Some(&key(prefix))).map_ok(|object| object.location.into()).try_collect().await.unwrap()
}

async fn check_rules(store: Store) {
    reads_and_listings_follow_each_write_at_once(&store).await;
    one_of_those_who_race_to_create_an_object_wins(&store).await;
    a_read_of_an_earlier_version_is_refused(&store).await;
    an_upload_in_parts_appears_whole_or_not_at_all(&store).await;
    a_name_is_kept_as_it_was_written(&store).await;
    a_listing_of_several_pages_is_whole(&store).await;
    a_request_that_is_repeated_outlasts_faults_and_none_is_taken_for_absence(&store).await;
}

#[tokio::test]
async fn a_folder_keeps_the_rules() {
    let folder = TempDir::new().unwrap();
    check_rules(Arc::new(Folder::new(LocalFileSystem::new_with_prefix(&folder).unwrap(), SILENCE_MAX))).await;
}

#[tokio::test]
async fn s3_keeps_the_rules() {
    let server = Server::start().await;
    check_rules(server.store()).await;
}

#[tokio::test]
async fn wrong_keys_a_wrong_bucket_and_an_outage_are_not_taken_for_absence() {
    let server = Server::start().await;
    let [right, wrong] = [SECRET, "wrong"].map(|secret| server.options(secret));
    let failures = async |bucket, options| {
        let (store, name) = (s3::client_without_retries(bucket, options).unwrap(), key("none"));
        [
            failure(store.get(&name).await),
            failure(store.list_with_delimiter(None).await),
            failure(store.put(&name, "".into()).await),
        ]
    };
    assert_eq!(failures("berth", &wrong).await, [Some(Failure::Denied); 3]);
    assert_eq!(failures("mistyped", &right).await, [Some(Failure::NoBucket); 3]);
    drop(server);
    assert_eq!(failures("berth", &right).await, [Some(Failure::Unreachable); 3]);
}

/// Another node may have keys, and then takes the work over.
#[tokio::test]
async fn a_machine_that_gets_no_keys_for_its_role_learns_nothing_of_the_store() {
    for status in [403, 404] {
        let service = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = format!("http://{}", service.local_addr().unwrap());
        let refusing = std::thread::spawn(move || {
            let (mut client, _) = service.accept().unwrap();
            BufReader::new(&client).lines().find(|line| line.as_ref().unwrap().is_empty());
            write!(client, "HTTP/1.1 {status} Refused\r\nContent-Length: 0\r\n\r\n").unwrap();
        });
        let options =
            ["aws_endpoint_url", "aws_metadata_endpoint"].map(|name| (name.into(), address.clone()));
        let store = s3::client_without_retries("berth", &options.into()).unwrap();
        assert_eq!(failure(store.head(&key("one")).await), Some(Failure::Unreachable));
        refusing.join().unwrap();
    }
}

async fn reads_and_listings_follow_each_write_at_once(store: &Store) {
    let name = key("fresh/one");
    for text in ["first", "second", ""] {
        store.put(&name, text.into()).await.unwrap();
        assert_eq!(read(store, &name).await.unwrap(), text.as_bytes());
        assert_eq!(listed(store, "fresh").await, [name.to_string()].into());
    }
    store.delete(&name).await.unwrap();
    assert_eq!(
        [failure(store.head(&name).await), failure(store.get(&name).await)],
        [Some(Failure::Absent); 2]
    );
    assert!(matches!(failure(store.delete(&name).await), None | Some(Failure::Absent)));
    assert_eq!(listed(store, "fresh").await, [].into());
}

async fn one_of_those_who_race_to_create_an_object_wins(store: &Store) {
    let sources = ["0", "1", "2", "3"].map(|text| (text, key(&format!("sources/{text}"))));
    for (text, source) in &sources {
        store.put(source, (*text).into()).await.unwrap();
    }
    for race in 0..20 {
        let name = key(&format!("races/{race}"));
        let create = async |(text, source): &(&'static str, Key)| match race % 2 {
            0 => failure(store.put_opts(&name, (*text).into(), PutMode::Create.into()).await),
            _ => failure(store.copy_if_not_exists(source, &name).await),
        };
        let outcomes = join_all(sources.iter().map(create)).await;
        let winner = read(store, &name).await.unwrap();
        let expected = sources.iter().map(|(text, _)| (text.as_bytes() != winner).then_some(Failure::Taken));
        assert_eq!(outcomes, Vec::from_iter(expected), "race {race}");
    }
}

async fn a_read_of_an_earlier_version_is_refused(store: &Store) {
    let name = key("versions/one");
    let ask = async |if_match| {
        let options = GetOptions { if_match, range: Some((1..3).into()), ..GetOptions::default() };
        store.get_opts(&name, options).await?.bytes().await
    };
    let tag = store.put(&name, "first".into()).await.unwrap().e_tag;
    assert_eq!(ask(tag.clone()).await.unwrap(), "ir");
    store.put(&name, "other".into()).await.unwrap();
    assert_eq!(failure(ask(tag).await), Some(Failure::Changed));
}

async fn an_upload_in_parts_appears_whole_or_not_at_all(store: &Store) {
    let (name, parts) = (key("uploads/one"), [vec![1; 5 << 20], vec![2]]);
    for is_completed in [false, true] {
        let mut upload = store.put_multipart(&name).await.unwrap();
        for part in &parts {
            upload.put_part(part.clone().into()).await.unwrap();
        }
        assert_eq!(failure(store.head(&name).await), Some(Failure::Absent));
        if is_completed {
            drop(upload.complete().await.unwrap())
        } else {
            upload.abort().await.unwrap()
        }
        assert_eq!(listed(store, "uploads").await.len(), usize::from(is_completed));
    }
    assert!(read(store, &name).await.unwrap() == parts.concat());
}

async fn a_name_is_kept_as_it_was_written(store: &Store) {
    let signs = (' '..='~').filter(|it| !it.is_ascii_alphanumeric() && *it != '/').map(String::from);
    let words = signs.chain(["ø", "%C3%B8", "港", "🚢", "&amp;"].map(String::from));
    let names = BTreeSet::from_iter(words.map(|word| format!("names/a{word}b/c{word}d")));
    for name in &names {
        store.put(&key(name), name.clone().into()).await.unwrap();
    }
    assert_eq!(listed(store, "names").await, names);
    for name in names {
        assert_eq!(read(store, &key(&name)).await.unwrap(), name.as_bytes());
        assert_eq!(listed(store, name.rsplit_once('/').unwrap().0).await, [name].into());
    }
}

async fn a_listing_of_several_pages_is_whole(store: &Store) {
    let names = BTreeSet::from_iter((0..1001).map(|number| format!("pages/{number}")));
    let puts = stream::iter(&names).map(async |name| store.put(&key(name), "".into()).await.unwrap());
    puts.buffer_unordered(16).count().await;
    store.put(&key("pages-beside/0"), "".into()).await.unwrap();
    assert_eq!(listed(store, "pages").await, names);
}

async fn a_request_that_is_repeated_outlasts_faults_and_none_is_taken_for_absence(store: &Store) {
    let (faulty, faults) =
        (Faulty::new(store.clone(), 1), [Fault::Error, Fault::Delay, Fault::LostReply, Fault::ShortRead]);
    faulty.inject(&faults, 4);
    let store: Store = Arc::new(faulty.clone());
    for number in 0..40 {
        let name = key(&format!("faults/{number}"));
        assert_eq!(failure(whole_reply(|| read(&store, &name)).await), Some(Failure::Absent));
        whole_reply(|| store.put(&name, "whole".into())).await.unwrap();
        assert_eq!(whole_reply(|| read(&store, &name)).await.unwrap(), b"whole");
    }
    assert_eq!(faulty.injected(), faults.into());
}
