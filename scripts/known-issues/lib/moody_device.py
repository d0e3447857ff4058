"""A PKCS#11 library that passes every call to SoftHSM, and has the faults of real devices while certain
files exist. Needs gcc."""

import subprocess

from guarded import SOFTHSM, Guarded, Token

SOURCE = r"""
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
#define HIDDEN_FLAGS 0ul
typedef unsigned long U;
typedef U (*F)();
/* The standard's table of version 2.40, and the places in it. */
static struct { unsigned char version[2]; F call[68]; } mine, *real;
enum { INITIALIZE = 0, FINALIZE = 1, TOKEN_INFO = 6, LOGIN = 18, SIGN = 43 };
static U signatures;
static U knob(const char *name) {
    char path[999]; U value = 0;
    snprintf(path, sizeof path, "%s/%s", FOLDER, name);
    FILE *file = fopen(path, "r");
    if (file) { fscanf(file, "%lu", &value); fclose(file); }
    return value;
}
static U note(const char *what, U size, U result) {
    FILE *file = fopen(FOLDER "/calls", "a");
    fprintf(file, "%s %lu %lu\n", what, size, result); fclose(file);
    return result;
}
static U login(U session, U user, char *pin, U length) {
    U result = real->call[LOGIN](session, user, pin, length);
    return note("login", 0, result == 0xa0 && knob("wrong_pin_code") ? knob("wrong_pin_code") : result);
}
static U token_info(U slot, char *info) {
    U result = real->call[TOKEN_INFO](slot, info);
    *(U *)(info + 96) &= ~HIDDEN_FLAGS;
    return result;
}
static U sign(U session, char *data, U length, char *out, U *out_length) {
    U result = real->call[SIGN](session, data, length, out, out_length);
    if (!out) return result;
    usleep(1000 * knob("sign_ms"));
    if (knob("bytes_max") && length > knob("bytes_max")) result = 0x21;
    else if (knob("fails") || (knob("fails_after") && signatures >= knob("fails_after"))) result = 0x30;
    signatures += !result;
    return note("sign", length, result);
}
U C_GetFunctionList(void **list) {
    ((F)dlsym(dlopen(SOFTHSM, RTLD_NOW), "C_GetFunctionList"))(&real);
    memcpy(&mine, real, sizeof mine);
    mine.call[LOGIN] = (F)login; mine.call[SIGN] = (F)sign; mine.call[TOKEN_INFO] = (F)token_info;
    *list = &mine;
    return 0;
}
"""


class Moody:
    def __init__(self, folder):
        self.folder = folder / "device"
        self.folder.mkdir()
        self.library = self.folder / "moody.so"
        subprocess.run(
            [
                "gcc",
                "-std=gnu11",
                "-w",
                "-shared",
                "-fPIC",
                f'-DFOLDER="{self.folder}"',
                f'-DSOFTHSM="{SOFTHSM}"',
                "-o",
                self.library,
                "-x",
                "c",
                "-",
                "-ldl",
            ],
            input=SOURCE,
            text=True,
            check=True,
        )
        self.set()

    def set(self, **knobs):
        """Ends all other faults, and forgets the calls so far."""
        for name in "wrong_pin_code", "sign_ms", "bytes_max", "fails", "fails_after":
            (self.folder / name).write_text(str(knobs.get(name, 0)))
        (self.folder / "calls").write_text("")

    def calls(self, kind):
        """The size and the result of each."""
        rows = [line.split() for line in (self.folder / "calls").read_text().splitlines()]
        return [(int(size), int(result)) for what, size, result in rows if what == kind]


class WithDevice(Guarded):
    """Every operator's and treasury's key is in the device."""

    query = ""

    def __enter__(self):
        self.token, self.device = Token(self.tmp), Moody(self.tmp)
        return super().__enter__()

    def key(self, validator, kind):
        if kind == "validator":
            return super().key(validator, kind)
        path = self.token.make(
            f"{kind}{validator}",
            self.home(validator) / f"{kind}.key",
            module=self.device.library,
            query=self.query,
        )
        return self.must("keygen", "--show", path)["public_key"]
