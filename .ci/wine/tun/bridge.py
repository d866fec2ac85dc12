#!/usr/bin/env python3
"""Does the work of adapter.c on a Linux TUN. Wine's sockets are Linux's, so they follow its routes."""
import fcntl, os, select, socket, struct, subprocess

TUNSETIFF, TUNSETIFINDEX, TUN_WITHOUT_HEADER, INDEX = 0x400454CA, 0x400454DA, 0x1001, 99
RTMGRP_IPV4_IFADDR, RTM_DELADDR = 0x10, 21

packets, commands, news = (socket.socket(type=socket.SOCK_DGRAM) for _ in range(3))
for port, s in enumerate((packets, commands, news), 7001):
    s.bind(("127.0.0.1", port))
kernel = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW)
kernel.bind((0, RTMGRP_IPV4_IFADDR))
tun = os.open("/dev/net/tun", os.O_RDWR)
fcntl.ioctl(tun, TUNSETIFINDEX, struct.pack("i", INDEX))
fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH22x", b"qmesh0", TUN_WITHOUT_HEADER))

daemon = subscriber = None
while True:
    ready = select.select([tun, packets, commands, news, kernel], [], [])[0]
    if packets in ready:
        packet, daemon = packets.recvfrom(2048)
        if len(packet) > 1:
            os.write(tun, packet)
    if tun in ready and (packet := os.read(tun, 2048)) and daemon:
        packets.sendto(packet, daemon)
    if commands in ready:
        line, caller = commands.recvfrom(2048)
        commands.sendto(bytes([subprocess.call(["ip", *line.decode().split(), "dev", "qmesh0"])]), caller)
    if news in ready:
        subscriber = news.recvfrom(1)[1]
    if kernel in ready:
        kind, index = struct.unpack_from("4xH14xI", kernel.recv(4096))
        if subscriber:
            news.sendto(struct.pack("II", index, kind == RTM_DELADDR), subscriber)
