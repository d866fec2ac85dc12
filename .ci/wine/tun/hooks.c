/* Test fixture only. It extends bcryptprimitives.c, so that a program gets our standin_NAME whenever it looks NAME up. */
#include <winsock2.h>
#include <ws2tcpip.h>
#include <mswsock.h>
#include <stdio.h>

extern IMAGE_DOS_HEADER __ImageBase;

static void *look_up(HMODULE module, const char *name) {
	char ours[256] = "";
	if (!IS_INTRESOURCE(name)) snprintf(ours, sizeof ours, "standin_%s", name);
	static int asked; /* DllMain asks first, for the real one. x/sys/windows asks later, and makes its own look-ups with the answer. */
	if (!strcmp(ours, "standin_GetProcAddress") && asked++) return look_up;
	return GetProcAddress((HMODULE)&__ImageBase, ours) ?: GetProcAddress(module, name);
}

static LPFN_WSASENDMSG wine_send;

/* Wine ignores the interface that IP_PKTINFO names. */
static int WINAPI send_by_interface(SOCKET s, WSAMSG *m, DWORD flags, DWORD *sent, WSAOVERLAPPED *overlapped, LPWSAOVERLAPPED_COMPLETION_ROUTINE done) {
	WSACMSGHDR *c = WSA_CMSG_FIRSTHDR(m);
	DWORD index = 0, any = 0;
	if (c && c->cmsg_level == IPPROTO_IP && c->cmsg_type == IP_PKTINFO && c->cmsg_len == WSA_CMSG_LEN(sizeof(IN_PKTINFO)))
		index = htonl(((IN_PKTINFO *)WSA_CMSG_DATA(c))->ipi_ifindex);
	setsockopt(s, IPPROTO_IP, IP_UNICAST_IF, (char *)&index, sizeof index);
	int failed = wine_send(s, m, flags, sent, overlapped, done), cause = WSAGetLastError();
	setsockopt(s, IPPROTO_IP, IP_UNICAST_IF, (char *)&any, sizeof any);
	WSASetLastError(cause);
	return failed;
}

static int control(SOCKET s, DWORD code, void *in, DWORD in_size, void *out, DWORD out_size, DWORD *returned, WSAOVERLAPPED *overlapped, LPWSAOVERLAPPED_COMPLETION_ROUTINE done) {
	int failed = WSAIoctl(s, code, in, in_size, out, out_size, returned, overlapped, done);
	if (!failed && code == SIO_GET_EXTENSION_FUNCTION_POINTER && !memcmp(in, &(GUID)WSAID_WSASENDMSG, sizeof(GUID))) {
		wine_send = *(LPFN_WSASENDMSG *)out;
		*(LPFN_WSASENDMSG *)out = send_by_interface;
	}
	return failed;
}

#define GetProcAddress look_up
#define WSAIoctl control
#include "../bcryptprimitives.c"
