// For LD_PRELOAD: while the file $SLOW_SYNC exists, each sync of a file's data takes 60 ms longer.
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int fd) {
    const char *flag = getenv("SLOW_SYNC");
    if (flag && access(flag, F_OK) == 0) usleep(60000);
    return syscall(SYS_fdatasync, fd);
}
