"""One cut link, which a third host can relay, should not stall a tile's refresh for over 2 s."""

import fcntl
import os
import select
import struct
import threading
from collections import deque
from pathlib import Path

from known_issue import known_issue
from rig import LimitsTest, address, ip, now, on
from user import run

TUNSETIFF, BARE_IP_PACKETS = 0x400454CA, 0x1001
DELAY = 0.0005

PROGRAM = r"""
int main(void) {
  fdsm_t* dsm;
  fdsm_tile_t tile;
  fdsm_tiling_t tiling = {.type = FDSM_UINT64, .dimensions = 3, .shape = {12, 12, 12}, .halo = {1, 1, 1},
                          .periodic = {1, 1, 1}, .parts = {3, 2, 2}};
  uint64_t step;
  CHECK(!fdsm_attach(NULL, &dsm) && !fdsm_restore(dsm, &step) && !fdsm_tile_open(dsm, "a", &tiling, &tile));
  if (fdsm_rank(dsm) == 0) note("restored", getpid());
  for (;;) {
    step++;
    for (long at = 0; at < tile.extent[0] * tile.extent[1] * tile.extent[2]; at++)
      ((uint64_t*)tile.data)[at] = step;
    double began = now();
    CHECK(!fdsm_tile_refresh(dsm, &tile));
    if (step > 200 && now() - began > 2) note("stalled", 1000 * (now() - began));
    if (step > 290) usleep(10000);
    if (fdsm_rank(dsm) == 0) note("step", step);
  }
}
"""


def carry(devices, stop):
    """Passes each packet to the device of its address, DELAY later."""
    under_way = deque()
    while not stop.is_set():
        wait = max(0, under_way[0][0] - now()) if under_way else 0.1
        for device in select.select(devices, [], [], wait)[0]:
            packet = os.read(device, 65536)
            if packet[0] >> 4 == 4:
                under_way.append((now() + DELAY, packet))
        while under_way and under_way[0][0] <= now():
            _, packet = under_way.popleft()
            os.write(devices[packet[19] - 1], packet)


class CutLink(LimitsTest):
    def delay_links(self):
        devices = [os.open("/dev/net/tun", os.O_RDWR) for _ in self.hosts]
        for host, device in enumerate(devices):
            self.addCleanup(os.close, device)
            fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"wire", BARE_IP_PACKETS))
            ip(f"link set wire netns h{host}")
            ip("link delete eth0", f"address add {address(host)}/24 dev wire",
               "link set wire mtu 9000 txqueuelen 10000 up", host=host)
        stop = threading.Event()
        carrier = threading.Thread(target=carry, args=(devices, stop))
        carrier.start()
        self.addCleanup(carrier.join)
        self.addCleanup(stop.set)

    def test_tiles_in_three_dimensions(self):
        self.make_hosts(3)
        self.delay_links()
        self.build(PROGRAM)
        Path("hosts").write_text("".join(f"{address(host)} slots=4\n" for host in self.hosts))
        self.start("-n", 12, "--size", "16M", "--no-bind", "--durability", "memory")
        self.expect(120, lambda: len(self.events("step")) >= 300)
        self.assertEqual(self.events("stalled"), [], "the job is slow without a fault")
        run(*on(0), "nft", "add table t; add chain t i { type filter hook input priority 0; };"
            f"add rule t i ip saddr {address(1)} drop")
        cut = now()
        self.expect(120, lambda: self.events("stalled") or len(self.events("step", cut)) >= 30)
        self.assertEqual(self.restarts(), 0, self.said())
        with known_issue("lost-pouches-stall-refresh"):
            self.assertEqual([ms for _, ms in self.events("stalled")], [], "ms that refreshes took")
