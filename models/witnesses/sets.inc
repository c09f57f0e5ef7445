/* Sets of up to 8 witnesses or certificates, as the bits of a byte. */

#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) >> (index)) & 1)
#define ADD(set, index) set = (set) | BIT(index)
#define REMOVE(set, index) set = (set) & ~BIT(index)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + \
                    HAS(set, 4) + HAS(set, 5) + HAS(set, 6) + HAS(set, 7))
