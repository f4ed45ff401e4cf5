"""A real Slurm on private hosts of this machine: a head, and n1, n2 and so on. It needs root.

Each host has its own network, name, process ids, /tmp, /var/tmp, /dev/shm and disk (/mnt). All share
/home/lab, the home of an ordinary user. The network has no link to the machine's own, nothing outside the
rig's folder is changed, and the hosts end with this process.
Unlike a real site it has no cgroups and no network file system.
"""

import os
import re
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from user import BUILD, SOURCE, UserTest, attempt, run

LAB = 4242
SKIPPED = 77
INSIDE = "/run/rig"  # Where the hosts see the rig's folder.

INIT = f"""
set -e
hostname "$1"
mount -t tmpfs -o mode=755 run /run; mkdir {INSIDE}; mount --no-canonicalize --bind . {INSIDE}; cd {INSIDE}
for name in hosts passwd group nsswitch.conf; do mount --bind etc/$name /etc/$name; done
mount -t tmpfs shm /dev/shm; mount -t tmpfs -o mode=755 home /home
mkdir /home/lab; mount --bind home /home/lab
mount --bind "$1/disk" /mnt; mount --bind "$1/tmp" /tmp; mount --bind "$1/vartmp" /var/tmp
echo ready; cat; exit
"""

CONFIGURATION = f"""
ClusterName=rig
SlurmctldHost=head
SlurmUser=root
AuthType=auth/munge
AuthInfo=socket=/run/munge.socket,cred_expire=5
StateSaveLocation={INSIDE}/head/spool
SlurmdSpoolDir={INSIDE}/%n/spool
SlurmctldLogFile={INSIDE}/head/slurmctld.log
SlurmdLogFile={INSIDE}/%n/slurmd.log
SlurmctldPidFile=/run/slurmctld.pid
SlurmdPidFile=/run/slurmd.pid
MailProg=/bin/true
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
SlurmdParameters=config_overrides
SchedulerParameters=batch_sched_delay=0,sched_interval=1,bf_interval=2
MpiDefault=none
ReturnToService=2
PartitionName=all Nodes=ALL Default=YES MaxTime=INFINITE State=UP
"""


def until(condition, what, seconds=120):
    deadline = time.monotonic() + seconds
    while not condition():
        assert time.monotonic() < deadline, f"it never happened that {what}"
        time.sleep(0.25)


class Rig:
    def __init__(self, folder):
        self.folder, self.home = folder, folder / "home"
        self.hosts = {}

    def up(self, count, down_after, topology, settings):
        names = ["head", *(f"n{i + 1}" for i in range(count))]
        self.folder.chmod(0o755)
        for part in "etc", "home", "bin", "lib":
            (self.folder / part).mkdir()
        os.chown(self.home, LAB, LAB)
        for program in "fdsm", "fdsm-unarchive", "fdsm-ocean", "test-stepper":
            run("strip", "-g", "-o", self.folder / "bin" / program, BUILD / "bin" / program)
        for library in (BUILD / "lib").glob("libfdsm.so*"):
            shutil.copy(library, self.folder / "lib", follow_symlinks=False)
        shutil.copy(SOURCE / "examples/launch/survive.sbatch", self.home)
        hosts = f"NodeName=n[1-{count}] CPUs=4 RealMemory=8000\nSlurmdTimeout={down_after}\n{settings}"
        files = {
            "munge.key": os.urandom(64).hex(),
            "passwd": Path("/etc/passwd").read_text() + f"lab:x:{LAB}:{LAB}::/home/lab:/bin/bash\n",
            "group": Path("/etc/group").read_text() + f"lab:x:{LAB}:\n",
            "nsswitch.conf": "".join(f"{kind}: files\n" for kind in ("passwd", "group", "hosts")),
            "hosts": "127.0.0.1 localhost\n" + "".join(f"{self.address(name)} {name}\n" for name in names),
            "cgroup.conf": "CgroupPlugin=cgroup/v1\n",  # It is never used, but v2 would ask systemd.
            "topology.conf": topology,
            "slurm.conf": hosts + CONFIGURATION + ("TopologyPlugin=topology/tree\n" if topology else ""),
        }
        for name, text in files.items():
            (self.folder / "etc" / name).write_text(text)
        (self.folder / "etc/munge.key").chmod(0o600)
        for name in names:
            self.boot(name)
        until(lambda: self.lab("sinfo -h -N -o %t").split() == ["idle"] * count, "all hosts were idle")

    def down(self):
        for host in list(self.hosts):
            self.halt(host)

    @staticmethod
    def number(host):
        return 250 if host == "head" else int(host[1:])

    def address(self, host):
        return f"10.99.0.{self.number(host)}"

    def init_of(self, host):
        outer = self.hosts[host].pid
        return int(Path(f"/proc/{outer}/task/{outer}/children").read_text())

    def root(self, *command, host="head"):
        variables = f"PATH={INSIDE}/bin:/usr/sbin:/usr/bin", f"LD_LIBRARY_PATH={INSIDE}/lib"
        inside = "nsenter", "-t", self.init_of(host), "-n", "-u", "-m", "-p", "-i", "env", "-i", *variables
        return run(*inside, f"SLURM_CONF={INSIDE}/etc/slurm.conf", *command).strip()

    def lab(self, line, host="head"):
        """Runs a line of the shell as the ordinary user."""
        as_lab = "setpriv", "--reuid", LAB, "--regid", LAB, "--clear-groups", "env", "-C", "/home/lab"
        return self.root("HOME=/home/lab", "USER=lab", *as_lab, "bash", "-ec", line, host=host)

    def ip(self, host, words):
        run("nsenter", "-t", self.init_of(host), "-n", "ip", *words.split())

    def boot(self, host):
        for part in "disk", "tmp", "vartmp", "spool":
            (self.folder / host / part).mkdir(parents=True, exist_ok=True)
            (self.folder / host / part).chmod(0o755 if part == "spool" else 0o1777)
        command = ["unshare", "-numpif", "--mount-proc", "bash", "-c", INIT, "-", host]
        self.hosts[host] = subprocess.Popen(
            command, cwd=self.folder, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
        )
        said = self.hosts[host].stdout.readline()
        assert said == b"ready\n", said
        hardware = f"address 02:99:00:00:00:{self.number(host):02x}"
        if host == "head":
            self.ip(host, f"link add eth0 {hardware} type bridge")
        else:
            self.ip("head", f"link add {host} type veth peer name eth0 {hardware} netns {self.init_of(host)}")
            self.ip("head", f"link set {host} master eth0 up")
        self.ip(host, f"address add {self.address(host)}/24 dev eth0")
        for link in "lo", "eth0":
            self.ip(host, f"link set {link} up")
        files = [f"--{kind}-file=/run/munge.{kind}" for kind in ("pid", "seed", "log")]
        key = f"--key-file={INSIDE}/etc/munge.key"
        self.root("munged", "--force", "--socket=/run/munge.socket", key, *files, host=host)
        self.root(*(("slurmctld", "-c") if host == "head" else ("slurmd", "-b")), host=host)

    def halt(self, host):
        os.kill(self.init_of(host), signal.SIGKILL)
        self.hosts.pop(host).communicate()

    def cut_power(self, host):
        self.ip("head", f"link del {host}")
        self.halt(host)

    def set_down_after(self, seconds):
        file = self.folder / "etc/slurm.conf"
        file.write_text(re.sub(r"SlurmdTimeout=\d+", f"SlurmdTimeout={seconds}", file.read_text()))
        self.root("scontrol", "reconfigure")

    def wipe(self, host):
        for entry in (self.folder / host / "disk").iterdir():
            shutil.rmtree(entry)


class Job:
    def __init__(self, rig, name):
        self.rig, self.name, self.read = rig, name, 0

    @property
    def log(self):
        file = self.rig.home / f"slurm-{self.name}.out"
        return file.read_text() if file.exists() else ""

    def field(self, letter):
        return self.rig.lab(f"squeue -h -t all -j {self.name} -o %{letter}")

    def await_words(self, words):
        """After those that were last waited for."""
        until(lambda: self.log.find(words, self.read) >= 0, f"job {self.name} said {words!r}")
        self.read = self.log.index(words, self.read) + len(words)

    def await_progress(self, words="passed"):
        self.read = len(self.log)
        self.await_words(words)

    def end(self):
        ends = "COMPLETED", "FAILED", "CANCELLED", "TIMEOUT", "NODE_FAIL"
        until(lambda: self.field("T") in ends, f"job {self.name} had ended")
        return self.field("T")


class RigTest(UserTest):
    def start_rig(self, hosts, down_after=12, topology="", settings=""):
        """Slurm marks a host down once it has been silent for `down_after` seconds."""
        if os.geteuid() != 0 or not shutil.which("slurmctld") or attempt("unshare", "-nmpf", "true")[0] != 0:
            print("skipped: a private Slurm needs root, namespaces, and Debian's slurm-wlm", flush=True)
            self.doCleanups()
            os._exit(SKIPPED)
        self.rig = Rig(self.folder)
        self.addCleanup(self.show_logs)
        self.addCleanup(self.rig.down)
        self.rig.up(hosts, down_after, topology, settings)
        return self.rig

    def show_logs(self):
        for log in [*self.folder.glob("head/slurmctld.log"), *sorted(self.rig.home.glob("slurm-*.out"))]:
            lines = [line for line in log.read_text().splitlines() if not re.search("passed|step=", line)]
            print(f"--- {log.name}", *lines[-60:], sep="\n", file=sys.stderr)

    def submit(self, line):
        return Job(self.rig, self.rig.lab(line).split()[-1])
