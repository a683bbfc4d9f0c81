"""Delays the nodes' datagrams by the distance between their cities, on a kernel that may lack netem."""

import fcntl
import heapq
import itertools
import os
import struct
import time

ROUTES = """
    ip tuntap add wan mode tun
    ip link set wan up txqueuelen 20000
    ip route add default dev wan table 5
    ip rule add pref 10 iif lo to 127.9.0.0/16 ipproto udp lookup 5
    ip rule add pref 100 lookup local
    ip rule del pref 0
    for device in all wan; do
        cd /proc/sys/net/ipv4/conf/$device
        echo 1 >accept_local; echo 1 >route_localnet; echo 0 >rp_filter
    done"""
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x1, 0x1000
# The third byte of a node's address is its city.
SENDERS_CITY, RECEIVERS_CITY = 14, 18
STEP_S = 0.012


def main() -> None:
    device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"wan", IFF_TUN | IFF_NO_PI))
    queue: list[tuple[float, int, bytes]] = []
    for number in itertools.count():
        while queue and queue[0][0] <= time.monotonic():
            os.write(device, heapq.heappop(queue)[2])
        try:
            packet = os.read(device, 65536)
        except BlockingIOError:
            time.sleep(0.002)
        else:
            delay_s = STEP_S * abs(packet[SENDERS_CITY] - packet[RECEIVERS_CITY])
            heapq.heappush(queue, (time.monotonic() + delay_s, number, packet))


if __name__ == "__main__":
    main()
