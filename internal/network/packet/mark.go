package packet

// SocketMark is on every socket that carries these packets, on Linux. The guards let it cross the fence.
const SocketMark = 0x71000001
