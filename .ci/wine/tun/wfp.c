/* Test fixture only. A stand-in for the filtering engine, which filters nothing. It decodes each filter by MinGW's headers,
 * refuses what Microsoft documents as wrong, and keeps the filter as a line in a file of C:\wfp. Without that folder the engine is down. */
#include <winsock2.h>
#include <windows.h>
#include <fwpmtypes.h>
#include <stdio.h>

#define STANDIN(name) __declspec(dllexport) DWORD standin_##name
enum { PERSISTENT = 1, BOOT_TIME = 2, CLEAR_ACTION_RIGHT = 8, DYNAMIC_SESSION = 1, MOST = 256 };
enum { CONNECT = 1, ACCEPT = 2, SEND = 4, RECEIVE = 8, FORWARD = 16, FLOWS = CONNECT | ACCEPT, PACKETS = SEND | RECEIVE };

_Static_assert(sizeof(FWPM_SESSION0) == 72 && sizeof(FWPM_SUBLAYER0) == 72 && sizeof(FWPM_FILTER0) == 200 && sizeof(FWPM_FILTER_ENUM_TEMPLATE0) == 72, "as in winfw's test");

static struct { const char *name; GUID key; } layers[] = {
	{"connect", {0xc38d57d1, 0x05a7, 0x4c33, {0x90, 0x4f, 0x7f, 0xbc, 0xee, 0xe6, 0x0e, 0x82}}},
	{"accept", {0xe1cd9fe7, 0xf4b5, 0x4273, {0x96, 0xc0, 0x59, 0x2e, 0x48, 0x7b, 0x86, 0x50}}},
	{"send", {0x1e5c9fae, 0x8a84, 0x4135, {0xa3, 0x31, 0x95, 0x0b, 0x54, 0x22, 0x9e, 0xcd}}},
	{"receive", {0xc86fd1bf, 0x21cd, 0x497e, {0xa0, 0xbb, 0x17, 0x42, 0x5c, 0x88, 0x5c, 0x58}}},
	{"forward", {0xa82acc24, 0x4ee1, 0x4ee1, {0xb4, 0x65, 0xfd, 0x1d, 0x25, 0xcb, 0x10, 0xa4}}},
};

static struct { const char *name; int layers; FWP_DATA_TYPE type; GUID key; } fields[] = {
	{"local", FLOWS | PACKETS, FWP_V4_ADDR_MASK, {0xd9ee00de, 0xc1ef, 0x4617, {0xbf, 0xe3, 0xff, 0xd8, 0xf5, 0xa0, 0x89, 0x57}}},
	{"remote", FLOWS | PACKETS, FWP_V4_ADDR_MASK, {0xb235ae9a, 0x1d64, 0x49b8, {0xa4, 0x4c, 0x5f, 0xf3, 0xd9, 0x09, 0x50, 0x45}}},
	{"source", FORWARD, FWP_V4_ADDR_MASK, {0xae96897e, 0x2e94, 0x4bc9, {0xb3, 0x13, 0xb2, 0x7e, 0xe8, 0x0e, 0x57, 0x4d}}},
	{"destination", FORWARD, FWP_V4_ADDR_MASK, {0x2d79133b, 0xb390, 0x45c6, {0x86, 0x99, 0xac, 0xac, 0xea, 0xaf, 0xed, 0x33}}},
	{"index", PACKETS, FWP_UINT32, {0x667fd755, 0xd695, 0x434a, {0x8a, 0xf5, 0xd3, 0x83, 0x5a, 0x12, 0x59, 0xbc}}},
	{"in", FORWARD, FWP_UINT32, {0x2311334d, 0xc92d, 0x45bf, {0x94, 0x96, 0xed, 0xf4, 0x47, 0x82, 0x0e, 0x2d}}},
	{"out", FORWARD, FWP_UINT32, {0x35cf6522, 0x4139, 0x45ee, {0xa0, 0xd5, 0x67, 0xb8, 0x09, 0x49, 0xd8, 0x79}}},
	{"luid", FLOWS, FWP_UINT64, {0x4cd62a49, 0x59c3, 0x4969, {0xb7, 0xf3, 0xbd, 0xa5, 0xd3, 0x28, 0x90, 0xa4}}},
	{"protocol", FLOWS, FWP_UINT8, {0x3971ef2b, 0x623e, 0x4f9a, {0x8c, 0xb1, 0x6e, 0x79, 0xb8, 0x06, 0xb9, 0xa7}}},
	{"local-port", FLOWS, FWP_UINT16, {0x0c1ba1af, 0x5765, 0x453f, {0xaf, 0x22, 0xa8, 0xf7, 0x91, 0xac, 0x77, 0x5b}}},
	{"remote-port", FLOWS, FWP_UINT16, {0xc35a604d, 0xd22b, 0x4e1a, {0x91, 0xb4, 0x68, 0xf6, 0x74, 0xee, 0x67, 0x4b}}},
	{"program", FLOWS, FWP_BYTE_BLOB_TYPE, {0xd78e1e87, 0x8644, 0x4ea5, {0x94, 0x37, 0xd8, 0x09, 0xec, 0xef, 0xc9, 0x71}}},
	{"flags", FLOWS | PACKETS, FWP_UINT32, {0x632ce23b, 0x5167, 0x435c, {0x86, 0xd7, 0xe9, 0x03, 0x68, 0x4a, 0xa8, 0x0c}}},
};

/* A dynamic filter's file is held open, and goes when it is closed or the process ends. */
typedef struct { BOOL dynamic; GUID keys[MOST]; HANDLE files[MOST]; } Session;
typedef struct { FWPM_FILTER_ENUM_TEMPLATE0 wanted; BOOL over; } Listing;

STANDIN(FwpmEngineOpen0)(void *server, UINT32 authentication, void *identity, FWPM_SESSION0 *options, Session **s) {
	if (GetFileAttributesA("C:\\wfp") == INVALID_FILE_ATTRIBUTES) return EPT_S_NOT_REGISTERED;
	*s = calloc(1, sizeof **s);
	(*s)->dynamic = options && options->flags & DYNAMIC_SESSION;
	return 0;
}

STANDIN(FwpmEngineClose0)(Session *s) {
	for (int i = 0; i < MOST; i++)
		if (s->files[i]) CloseHandle(s->files[i]);
	return free(s), 0;
}

static GUID sublayer;

STANDIN(FwpmSubLayerAdd0)(Session *s, FWPM_SUBLAYER0 *added, void *access) {
	if (s->dynamic || !(added->flags & PERSISTENT)) return FWP_E_LIFETIME_MISMATCH;
	sublayer = added->subLayerKey;
	return added->weight == USHRT_MAX ? 0 : FWP_E_INVALID_WEIGHT;
}

STANDIN(FwpmFreeMemory0)(void **p) { return free(*p), 0; }
STANDIN(FwpmSubLayerDeleteByKey0)(Session *s, GUID *key) { return 0; }
STANDIN(FwpmFilterCreateEnumHandle0)(Session *s, FWPM_FILTER_ENUM_TEMPLATE0 *wanted, Listing **l) { return *l = calloc(1, sizeof **l), (*l)->wanted = *wanted, 0; }
STANDIN(FwpmFilterDestroyEnumHandle0)(Session *s, Listing *l) { return free(l), 0; }

STANDIN(FwpmGetAppIdFromFileName0)(wchar_t *path, FWP_BYTE_BLOB **id) {
	UINT32 size = 2 * wcslen(path) + 2;
	*id = malloc(sizeof **id + size);
	**id = (FWP_BYTE_BLOB){size, memcpy(*id + 1, path, size)};
	return 0;
}

static char *path_of(GUID *key, char path[64]) {
	UINT64 halves[2];
	memcpy(halves, key, sizeof halves);
	sprintf(path, "C:\\wfp\\%016llx-%016llx", halves[0], halves[1]);
	return path;
}

static const char *name_of(GUID *layer) {
	for (int i = 0; i < ARRAYSIZE(layers); i++)
		if (IsEqualGUID(layer, &layers[i].key)) return layers[i].name;
	return "unknown";
}

/* It returns NULL unless the layer has that field, and the condition has the field's type and its kind of match. */
static const char *field_of(GUID *layer, FWPM_FILTER_CONDITION0 *c) {
	for (int l = 0; l < ARRAYSIZE(layers); l++)
		for (int i = 0; i < ARRAYSIZE(fields); i++)
			if (IsEqualGUID(layer, &layers[l].key) && IsEqualGUID(&c->fieldKey, &fields[i].key) && fields[i].layers & 1 << l) {
				FWP_MATCH_TYPE match = strcmp(fields[i].name, "flags") ? FWP_MATCH_EQUAL : FWP_MATCH_FLAGS_ALL_SET;
				return c->conditionValue.type == fields[i].type && c->matchType == match ? fields[i].name : NULL;
			}
	return NULL;
}

static int describe(char *text, const char *name, FWPM_FILTER_CONDITION0 *c) {
	FWP_CONDITION_VALUE0 v = c->conditionValue;
	switch (v.type) {
	case FWP_UINT8: return sprintf(text, " %s=%u", name, v.uint8);
	case FWP_UINT16: return sprintf(text, " %s=%u", name, v.uint16);
	case FWP_UINT32: return sprintf(text, " %s=%u", name, v.uint32);
	case FWP_UINT64: return sprintf(text, " %s=%llx", name, *v.uint64);
	case FWP_V4_ADDR_MASK: return sprintf(text, " %s=%s/%d", name, inet_ntoa((struct in_addr){.s_addr = htonl(v.v4AddrMask->addr)}), __builtin_popcount(v.v4AddrMask->mask));
	default: return sprintf(text, " %s=%ls", name, (wchar_t *)v.byteBlob->data);
	}
}

STANDIN(FwpmFilterAdd0)(Session *s, FWPM_FILTER0 *f, void *access, UINT64 *id) {
	int life = f->flags & (PERSISTENT | BOOT_TIME), slot = 0;
	if (life == (PERSISTENT | BOOT_TIME)) return FWP_E_INVALID_FLAGS;
	if (life && s->dynamic) return FWP_E_DYNAMIC_SESSION_IN_PROGRESS;
	if (!IsEqualGUID(&f->subLayerKey, &sublayer)) return FWP_E_SUBLAYER_NOT_FOUND;
	if (f->action.type != FWP_ACTION_BLOCK && f->action.type != FWP_ACTION_PERMIT) return FWP_E_INVALID_ACTION_TYPE;
	if (!f->displayData.name) return FWP_E_NULL_DISPLAY_NAME;
	const char *lives[] = {s->dynamic ? "dynamic" : "static", "persistent", "boot"};
	const char *action = f->action.type == FWP_ACTION_BLOCK ? "block" : f->flags & CLEAR_ACTION_RIGHT ? "hard-permit" : "permit";
	char path[64], line[8192], *end = line + sprintf(line, "%s %s %s", lives[life], name_of(&f->layerKey), action);
	for (int i = 0; i < f->numFilterConditions; i++) {
		const char *field = field_of(&f->layerKey, &f->filterCondition[i]);
		if (!field) return FWP_E_CONDITION_NOT_FOUND;
		end += describe(end, field, &f->filterCondition[i]);
	}
	end += sprintf(end, " weight=%llu\n", *f->weight.uint64);
	HANDLE file = CreateFileA(path_of(&f->filterKey, path), GENERIC_WRITE, FILE_SHARE_READ, NULL, CREATE_NEW, s->dynamic ? FILE_FLAG_DELETE_ON_CLOSE : 0, NULL);
	if (file == INVALID_HANDLE_VALUE) return FWP_E_ALREADY_EXISTS;
	WriteFile(file, line, end - line, &(DWORD){0}, NULL);
	if (!s->dynamic) return CloseHandle(file), 0;
	while (s->files[slot]) slot++;
	s->keys[slot] = f->filterKey, s->files[slot] = file;
	return 0;
}

STANDIN(FwpmFilterDeleteByKey0)(Session *s, GUID *key) {
	char path[64];
	for (int i = 0; i < MOST; i++)
		if (s->files[i] && IsEqualGUID(key, &s->keys[i])) return CloseHandle(s->files[i]), s->files[i] = NULL, 0;
	if (s->dynamic) return FWP_E_DYNAMIC_SESSION_IN_PROGRESS;
	return DeleteFileA(path_of(key, path)) ? 0 : FWP_E_FILTER_NOT_FOUND;
}

static BOOL is_wanted(FWPM_FILTER_ENUM_TEMPLATE0 *wanted, GUID *key) {
	char path[64], line[32] = "", life[32] = "", layer[32] = "";
	HANDLE file = CreateFileA(path_of(key, path), GENERIC_READ, FILE_SHARE_READ | FILE_SHARE_WRITE | FILE_SHARE_DELETE, NULL, OPEN_EXISTING, 0, NULL);
	ReadFile(file, line, sizeof line - 1, &(DWORD){0}, NULL);
	CloseHandle(file);
	sscanf(line, "%s %s", life, layer);
	BOOL hidden = !strcmp(life, "boot") && !(wanted->flags & FWP_FILTER_ENUM_FLAG_INCLUDE_BOOTTIME);
	return !hidden && wanted->actionMask == UINT_MAX && !strcmp(layer, name_of(&wanted->layerKey));
}

STANDIN(FwpmFilterEnum0)(Session *s, Listing *l, UINT32 most, void **found, UINT32 *count) {
	struct { FWPM_FILTER0 *list[MOST], filters[MOST]; } *all = *found = calloc(1, sizeof *all);
	all->list[0] = all->filters, *count = 1; /* another program's */
	WIN32_FIND_DATAA file;
	HANDLE search = FindFirstFileA("C:\\wfp\\*", &file);
	do {
		UINT64 halves[2];
		FWPM_FILTER0 *f = &all->filters[*count];
		if (sscanf(file.cFileName, "%llx-%llx", &halves[0], &halves[1]) == 2 && is_wanted(&l->wanted, memcpy(&f->filterKey, halves, sizeof halves)))
			all->list[(*count)++] = f;
	} while (FindNextFileA(search, &file));
	return FindClose(search), 0;
}
