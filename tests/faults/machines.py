"""The network and the disks under a cluster. Both need root."""

import contextlib
import ctypes
import errno
import fcntl
import itertools
import os
import shutil
import struct
import subprocess
import tempfile

from cluster import wait_until

ROOMY = "4g"
IMAGES = "/var/tmp"


def _run(*command, text=None):
    done = subprocess.run(list(map(str, command)), input=text, capture_output=True, text=True)
    assert done.returncode == 0, f"{command}: {done.stderr}"
    return done.stdout


_tables = itertools.count()


@contextlib.contextmanager
def cut(senders, receivers, both_ways=True):
    """Drops packets as they arrive, so the sender is told nothing. Clients and probes still get through."""
    sides = ["{" + ", ".join(node.host for node in side) + "}" for side in (senders, receivers)]
    directions = [sides, sides[::-1]] if both_ways else [sides]
    with dropping(f"ip saddr {source} ip daddr {target}" for source, target in directions):
        yield


@contextlib.contextmanager
def dropping(matches, verdict="drop"):
    """Drops the packets that fit any of these matches of nftables."""
    rules = "".join(f"{match} {verdict}; " for match in matches)
    table = f"berth_faults_{os.getpid()}_{next(_tables)}"
    _run("nft", "-f", "-", text=f"table ip {table} {{ chain cut {{ type filter hook input priority 0; {rules}}}; }}")
    try:
        yield
    finally:
        _run("nft", "delete", "table", "ip", table)


@contextlib.contextmanager
def own_network():
    """Gives this thread, and the processes that it starts, a loopback device that no other test uses."""
    libc, clone_newnet = ctypes.CDLL(None), 0x40000000
    with open("/proc/thread-self/ns/net") as shared:
        assert libc.unshare(clone_newnet) == 0
        try:
            _run("ip", "link", "set", "lo", "up", "mtu", 9000)
            yield
        finally:
            assert libc.setns(shared.fileno(), clone_newnet) == 0


def throttle(sender, receivers, rate):
    """In an `own_network`, has all that goes to the receivers share one link."""
    _run(*"tc qdisc add dev lo root handle 1: htb".split())
    _run(*"tc class add dev lo parent 1: classid 1:1 htb rate".split(), rate)
    _run(*"tc qdisc add dev lo parent 1:1 bfifo limit 500k".split())
    for receiver in receivers:
        _run(
            *f"tc filter add dev lo parent 1: u32 match ip src {sender.host} match ip dst {receiver.host} flowid 1:1".split()
        )


def throttle_each(senders, receivers, rate):
    """The same, with a link for each pair."""
    _run(*"ip link set lo gso_max_size 9000".split())
    _run(*"tc qdisc add dev lo root handle 1: htb".split())
    for number, (sender, receiver) in enumerate(itertools.product(senders, receivers), 1):
        link, pair = f"1:{number}", f"match ip src {sender.host} match ip dst {receiver.host}"
        _run(*f"tc class add dev lo parent 1: classid {link} htb rate {rate}".split())
        _run(*f"tc qdisc add dev lo parent {link} bfifo limit 60k".split())
        _run(*f"tc filter add dev lo parent 1: u32 {pair} flowid {link}".split())


@contextlib.contextmanager
def own_disk(folder, size=ROOMY):
    """Makes a folder a file system of its own, which `full_disk` can fill."""
    folder.mkdir(parents=True, exist_ok=True)
    _run("mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "berth-faults", folder)
    try:
        yield
    finally:
        _run("umount", "--lazy", folder)


def leave_room(folder, share):
    """Shrinks an `own_disk` until only that share of it is free."""
    _run("mount", "-o", f"remount,size={int(shutil.disk_usage(folder).used / (1 - share))}", folder)


@contextlib.contextmanager
def full_disk(folder):
    assert os.path.ismount(folder), f"{folder} shares its disk"
    _run("mount", "-o", f"remount,size={shutil.disk_usage(folder).used + (80 << 20)}", folder)
    ballast = os.open(folder, os.O_TMPFILE | os.O_WRONLY)
    try:
        try:
            while True:
                os.write(ballast, bytes(1 << 20))
        except OSError as error:
            assert error.errno == errno.ENOSPC, error
        yield
    finally:
        os.close(ballast)
        _run("mount", "-o", f"remount,size={ROOMY}", folder)


def can_make_flaky_disks():
    """Of the file systems that could hold the image, only ext4 refuses writes to an immutable file that is open."""
    return os.path.exists("/dev/loop-control") and _run("findmnt", "-no", "FSTYPE", "-T", IMAGES).strip() == "ext4"


@contextlib.contextmanager
def flaky_disk(folder):
    """Puts a folder on a block device of its own. Yields a context in which that device fails every write."""

    @contextlib.contextmanager
    def outage():
        _run("chattr", "+i", image.name)
        try:
            yield
        finally:
            _run("chattr", "-i", image.name)

    folder.mkdir(parents=True)
    with tempfile.NamedTemporaryFile(dir=IMAGES) as image:
        # A journal would make the file system read-only at its first error.
        _run("mkfs.ext4", "-q", "-O", "^has_journal", "-e", "continue", image.name, "64M")
        _run("mount", "-o", "loop", image.name, folder)
        try:
            yield outage
        finally:
            _run("umount", "--lazy", folder)


class PoweredDisk:
    """A folder on a block device of its own, which can lose all that was not synced."""

    SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, struct.pack("I", 2)

    def __init__(self, folder, image):
        self.folder, self.image = folder, image

    def cut_power(self):
        assert os.path.ismount(self.folder), f"{self.folder} shares its disk"
        folder = os.open(self.folder, os.O_RDONLY)
        fcntl.ioctl(folder, self.SHUTDOWN, self.WITHOUT_FLUSHING)
        os.close(folder)

    def restore_power(self):
        """Once no process uses it."""
        _run("umount", self.folder)
        # Another test's new mount namespace holds it for a moment, and `mount` would then find it still shut down.
        wait_until(lambda: not _run("losetup", "--associated", self.image), "the disk to be let go")
        _run("mount", "-o", "loop", self.image, self.folder)


@contextlib.contextmanager
def powered_disk(folder):
    folder.mkdir(parents=True)
    with tempfile.NamedTemporaryFile(dir=IMAGES) as image:
        _run("mkfs.ext4", "-q", image.name, "256M")
        _run("mount", "-o", "loop", image.name, folder)
        try:
            yield PoweredDisk(folder, image.name)
        finally:
            _run("umount", "--lazy", folder)


@contextlib.contextmanager
def hung_disk(folder):
    """Every write to the folder waits, past any signal, for as long as the block lasts."""
    assert os.path.ismount(folder), f"{folder} shares its disk"
    _run("fsfreeze", "--freeze", folder)
    try:
        yield
    finally:
        _run("fsfreeze", "--unfreeze", folder)


def _open_files(folder):
    for path in filter(os.path.isfile, folder.rglob("*")):
        with path.open("rb") as file:
            yield file.fileno()


def spend_errors(folder):
    """A failed write is reported to one sync, and to no process that opens the file later."""
    for file in _open_files(folder):
        with contextlib.suppress(OSError):
            os.fdatasync(file)


def evict(folder):
    """Drops the files' clean pages from the kernel's cache, as time or a reboot would."""
    for file in _open_files(folder):
        os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)


def empty(folder):
    for path in folder.iterdir():
        shutil.rmtree(path) if path.is_dir() else path.unlink()


def copy(source, target):
    target.mkdir(parents=True, exist_ok=True)
    empty(target)
    _run("cp", "-a", "--sparse=always", f"{source}/.", target)


def flip_bytes(folder, rng, count):
    """Flips a bit at `count` places, in files drawn evenly, so that the small ones are hit as well."""
    files = sorted(path for path in folder.rglob("*") if path.is_file() and path.stat().st_size)
    for path in rng.choices(files, k=count) if files else []:
        with path.open("r+b") as file:
            at = rng.randrange(path.stat().st_size)
            byte = os.pread(file.fileno(), 1, at)[0]
            os.pwrite(file.fileno(), bytes([byte ^ (1 << rng.randrange(8))]), at)
