/* A PKCS#11 module that forwards to SoftHSM. It runs a thread, as the client of a network HSM does. If the file
 * `reset` exists, the signature after the first finds its session closed, as after a reset of the device. */

#include <dlfcn.h>
#include <pthread.h>
#include <unistd.h>

typedef unsigned long ulong;
/* CK_FUNCTION_LIST of PKCS#11 2.40. */
typedef struct { unsigned char version[2]; void *functions[68]; } FunctionList;
enum { CLOSE_SESSION = 13, SIGN_INIT = 42 };

static FunctionList inner, outer;

static void *poll_device(void *unused) {
    for (;;) usleep(10);
    return unused;
}

static ulong begin_signature(ulong session, void *mechanism, ulong key) {
    static int signature_count;
    if (signature_count++ > 0 && unlink("reset") == 0)
        ((ulong (*)(ulong))inner.functions[CLOSE_SESSION])(session);
    return ((ulong (*)(ulong, void *, ulong))inner.functions[SIGN_INIT])(session, mechanism, key);
}

ulong C_GetFunctionList(FunctionList **result) {
    FunctionList *list;
    pthread_t thread;
    void *library = dlopen("/usr/lib/softhsm/libsofthsm2.so", RTLD_NOW);
    ((ulong (*)(FunctionList **))dlsym(library, "C_GetFunctionList"))(&list);
    inner = outer = *list;
    outer.functions[SIGN_INIT] = begin_signature;
    *result = &outer;
    return pthread_create(&thread, NULL, poll_device, NULL);
}
