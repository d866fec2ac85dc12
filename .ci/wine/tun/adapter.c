/* Test fixture only. Stand-ins for Wintun and for the IP Helper calls that Wine lacks. bridge.py does their work on a Linux TUN. */
#include <winsock2.h>
#include <ws2tcpip.h>
#include <iphlpapi.h>
#include <stdio.h>

#define STANDIN(type, name) __declspec(dllexport) type standin_##name
enum { PACKETS = 7001, COMMANDS, NEWS, LARGEST = 2048, INDEX = 99 };
static const NET_LUID TUNNEL = {.Info = {.IfType = IF_TYPE_PROP_VIRTUAL, .NetLuidIndex = INDEX}};

static SOCKET dial(int port) {
	SOCKET s = socket(AF_INET, SOCK_DGRAM, 0);
	struct sockaddr_in to = {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
	connect(s, (struct sockaddr *)&to, sizeof to);
	return s;
}

/* ip runs Linux's ip on the tunnel. */
static DWORD ip(NET_LUID luid, const char *format, ...) {
	char line[128], failed = 1;
	va_list args;
	if (luid.Value != TUNNEL.Value) return ERROR_NOT_FOUND;
	va_start(args, format);
	SOCKET s = dial(COMMANDS);
	send(s, line, vsnprintf(line, sizeof line, format, args), 0);
	va_end(args);
	recv(s, &failed, 1, 0);
	closesocket(s);
	return failed ? ERROR_INVALID_PARAMETER : 0;
}

static SOCKET bridge;
static HANDLE readable;

STANDIN(void, WintunSetLogger)(void *logger) {}
STANDIN(void *, WintunCreateAdapter)(void *name, void *type, GUID *guid) { return ip(TUNNEL, "addr flush") ? NULL : &bridge; }
STANDIN(void, WintunGetAdapterLUID)(void *adapter, NET_LUID *luid) { *luid = TUNNEL; }
STANDIN(void, WintunCloseAdapter)(void *adapter) { ip(TUNNEL, "addr flush"); }
STANDIN(void, WintunEndSession)(void *session) { closesocket(bridge); }
STANDIN(HANDLE, WintunGetReadWaitEvent)(void *session) { return readable; }
STANDIN(void, WintunReleaseReceivePacket)(void *session, char *packet) { free(packet); }

STANDIN(void *, WintunStartSession)(void *adapter, DWORD capacity) {
	bridge = dial(PACKETS), readable = CreateEventA(NULL, FALSE, FALSE, NULL);
	WSAEventSelect(bridge, readable, FD_READ);
	send(bridge, "", 1, 0);
	return adapter;
}

STANDIN(char *, WintunReceivePacket)(void *session, int *size) {
	char *packet = malloc(LARGEST);
	if ((*size = recv(bridge, packet, LARGEST, 0)) > 0) return packet;
	free(packet);
	SetLastError(ERROR_NO_MORE_ITEMS);
	return NULL;
}

STANDIN(void *, WintunAllocateSendPacket)(void *session, DWORD size) {
	DWORD *packet = malloc(sizeof size + size);
	*packet = size;
	return packet + 1;
}

STANDIN(void, WintunSendPacket)(void *session, DWORD *packet) {
	send(bridge, (char *)packet, packet[-1], 0);
	free(packet - 1);
}

STANDIN(DWORD, ConvertInterfaceIndexToLuid)(NET_IFINDEX index, NET_LUID *luid) {
	*luid = TUNNEL;
	return index == INDEX ? 0 : ConvertInterfaceIndexToLuid(index, luid);
}

STANDIN(DWORD, GetIfEntry2)(MIB_IF_ROW2 *row) {
	row->InterfaceIndex = INDEX;
	return row->InterfaceLuid.Value == TUNNEL.Value ? 0 : GetIfEntry2(row);
}

STANDIN(DWORD, GetIpInterfaceEntry)(MIB_IPINTERFACE_ROW *row) {
	row->DadTransmits = 3;
	return 0;
}

/* It refuses to search for duplicates, so that the story fails if the daemon would wait for that. */
STANDIN(DWORD, SetIpInterfaceEntry)(MIB_IPINTERFACE_ROW *row) {
	return row->DadTransmits ? ERROR_INVALID_PARAMETER : ip(row->InterfaceLuid, "link set up mtu %lu", row->NlMtu);
}

static DWORD address(const char *verb, MIB_UNICASTIPADDRESS_ROW *row) {
	return ip(row->InterfaceLuid, "addr %s %s/%d", verb, inet_ntoa(row->Address.Ipv4.sin_addr), row->OnLinkPrefixLength);
}

static DWORD route(const char *verb, MIB_IPFORWARD_ROW2 *row) {
	return ip(row->InterfaceLuid, "route %s %s/%d", verb, inet_ntoa(row->DestinationPrefix.Prefix.Ipv4.sin_addr), row->DestinationPrefix.PrefixLength);
}

STANDIN(void, InitializeIpInterfaceEntry)(void *row) {}
STANDIN(void, InitializeUnicastIpAddressEntry)(void *row) {}
STANDIN(void, InitializeIpForwardEntry)(void *row) {}
STANDIN(DWORD, CreateUnicastIpAddressEntry)(void *row) { return address("replace", row); }
STANDIN(DWORD, DeleteUnicastIpAddressEntry)(void *row) { return address("delete", row); }
STANDIN(DWORD, GetIpForwardEntry2)(void *row) { return 0; }
STANDIN(DWORD, CreateIpForwardEntry2)(void *row) { return route("append", row); }
STANDIN(DWORD, DeleteIpForwardEntry2)(void *row) { return route("delete", row); }

static DWORD WINAPI pass_news(void *callback) {
	SOCKET s = dial(NEWS);
	struct { DWORD index, deleted; } news;
	for (send(s, "", 1, 0); recv(s, (char *)&news, sizeof news, 0) == sizeof news;) {
		MIB_UNICASTIPADDRESS_ROW row = {.Address.si_family = AF_INET, .InterfaceIndex = news.index};
		((PUNICAST_IPADDRESS_CHANGE_CALLBACK)callback)(NULL, &row, news.deleted ? MibDeleteInstance : MibAddInstance);
	}
	return 0;
}

STANDIN(DWORD, NotifyUnicastIpAddressChange)(int family, void *callback, void *context, BOOLEAN at_once, HANDLE *handle) {
	*handle = CreateThread(NULL, 0, pass_news, callback, 0, NULL);
	return 0;
}
