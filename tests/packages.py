"""What `scripts/package` builds, and what a container's runtime does with the image."""

import os
import shlex
import subprocess

from cluster import BERTH, ROOT


def build(folder):
    subprocess.run([ROOT / "scripts/package", BERTH], env=os.environ | {"BERTH_PACKAGE_DIR": str(folder)}, check=True)
    return folder


def unpack_image(packages, folder):
    """Returns the image's root."""
    subprocess.run(["tar", "-xf", *packages.glob("*.oci.tar"), "--one-top-level=image"], cwd=folder, check=True)
    (tag,) = subprocess.check_output(["umoci", "ls", "--layout", "image"], cwd=folder, text=True).split()
    subprocess.run(["umoci", "raw", "unpack", "--image", f"image:{tag}", "root"], cwd=folder, check=True)
    return folder / "root"


def contained(root, mounts=()):
    """The start of a command that runs in `root`, which is in a test's `tmp_path`, after each `mount` with these words."""
    # A copy of another test's mount would keep that disk from coming back after its power cut.
    let_go = f"findmnt -rno TARGET | grep -F {shlex.quote(f'{root.parents[2]}/')} | xargs -r umount --lazy; "
    mounts = [*mounts, ["-t", "proc", "proc", root / "proc"], ["--rbind", "/dev", root / "dev"]]
    steps = ['mkdir -p "$0/proc" "$0/dev"', *(shlex.join(["mount", *map(str, each)]) for each in mounts)]
    enter = " && ".join([*steps, 'exec chroot --userspec=10001:10001 "$0" "$@"'])
    return ["unshare", "--mount", "--propagation=private", "sh", "-c", let_go + enter, root]
