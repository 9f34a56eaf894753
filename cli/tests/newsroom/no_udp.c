// Preloaded into a program under Wine, whose network then drops every datagram that has an address.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <sys/socket.h>

ssize_t sendmsg(int socket, const struct msghdr *message, int flags) {
    if (!message->msg_name)
        return ((ssize_t(*)(int, const struct msghdr *, int))dlsym(RTLD_NEXT, "sendmsg"))(socket, message, flags);
    ssize_t bytes = 0;
    for (size_t part = 0; part < message->msg_iovlen; part++) bytes += message->msg_iov[part].iov_len;
    return bytes;
}
